# Reissue counted loop hangs after death in first generation

Class: crash or hang. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/reissue_counted_loop_hangs_after_death_in_first_generation.sh`.

## Symptom

A worker counts its tasks, and each generation has its own communicator. One death in the first generation hangs the job.

## Cause

The new process waits on the old communicator for its omitted tasks. Its next task is on the new one, so rank 0 counts it as
busy and announces no wait, and no filler follows.

## Fix

A process that lacks tasks now reports a mismatch if it asks for a task for 1 s, and 200 polls, while it ignores a task of
another communicator or a withheld one, or while rank 0 can only wait for it (Replay::MayAwaitOmittedTask). It is replaced by
one that repeats every task. Without a complete replay, the job ends after 10 times `reissue_timeout`.
reissue_wait_beyond_archive_hangs.sh tests that.

## Cost

A restarted worker that takes the tasks of several communicators in another order than rank 0 sends them, over 1 s apart,
repeats its tasks needlessly.
