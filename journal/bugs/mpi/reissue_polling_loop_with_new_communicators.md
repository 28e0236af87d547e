# Reissue polling loop with new communicators

Class: crash or hang. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_polling_loop_with_new_communicators.sh`.

## Symptom

As in reissue_counted_loop_with_new_communicators, with a worker that polls.

## Cause

The same; but a poll is no evidence of a deadlock by itself.

## Fix

With a gap of several communicators, over 100 polls between tasks that leave a replayed task untaken cause a complete replay.
If that is impossible, the job still hangs.

## Cost

That worker repeats all its tasks.
