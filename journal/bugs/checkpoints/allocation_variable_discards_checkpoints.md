# Allocation variable discards checkpoints

Class: crash or hang. Found by: a trial (known bugs).
Test: `tests/cases/bugs/checkpoints/allocation_variable_discards_checkpoints.sh`.

## Symptom

`metacomm run` is started in successive allocations of a batch system that sets JOB_ID, as Grid Engine does. A member of
10 s saves checkpoints, and each allocation ends after 4 s of it. The model does not read JOB_ID.

Expected: the member is saved within six allocations.

Observed: every attempt begins at step 0, so the member never ends.

## Cause

A checkpoint is continued only with the same digest of all variables, apart from the fixed list in
ensemble/context/environment.cc.

## Fix

A context also omits the job variables of Grid Engine, HTCondor, OAR and Flux. This is a partial fix: any other variable
that differs per allocation still prevents the continuation, since nothing shows whether the model reads it, and a
continued result cannot be checked. The status names that cause.

## Cost

A run whose shell had one of these variables gets a new context once.
