# Checkpoint ignores working directory

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_working_directory.sh`.

## Symptom

A unit reads events/first by its relative path. The job is cancelled while the unit has a checkpoint, and resumed from a
copy of the project directory, in which that file is corrected.

Expected: the sum of 100 steps with the corrected file, or a refusal with status 2.

Observed: status 0 and a saved sum of which some steps used the old file and the others the new one.

## Cause

A checkpoint lists its inputs by absolute path, unlike the log, and its context omits the working directory. AdoptInputs
(ensemble/checkpoint/checkpoint_session.cc) so checks the old copy, which the new attempt does not read. Confirmed by
the control, which removes the old copy.

## Fix

A checkpoint has its working directory. Under another one, the listed files below it must be equal below the new one
too.

## Cost

None known; not measured.
