# Unread variable discards checkpoint

Class: other. Found by: work on the code (sites).
Test: `tests/cases/bugs/checkpoints/unread_variable_discards_checkpoint.sh`.

## Symptom

A batch script exports ALLOCATION_START, which the model does not read. A member has saved checkpoints when the first
allocation ends, and the job is resumed in a second one.

Expected: the member continues from its checkpoint.

Observed: the member starts again at step 0. One that is longer than an allocation would never end.

## Cause

A checkpoint is continued only with the same variables, apart from those that ensemble/context/environment.cc exempts.

## Fix

Closed by the recorded environment ([recorded-environment.md](../../recorded-environment.md)). Until then:

Open: `getenv` is no system call, and a shell or Python copies all variables when it starts. So a script that ignores
`ALLOCATION_START` and one that scales its rain by it look alike. The first needs its checkpoint, and the second would
get a wrong result from it.

To avoid it: start the command with `env -u NAME`.

## Cost

Unknown.
