# Reissue two communicators repeat all tasks

Class: other. Found by: a trial (MPI replays).
Test: `tests/cases/bugs/mpi/reissue_two_communicators_repeat_all_tasks.sh`.

## Symptom

A worker polls two communicators. After a restart it repeats all 37 answered tasks.

## Cause

Any gap with several communicators caused a complete replay.

## Fix

Only a worker that does not take its replayed task gets one.

## Cost

None.
