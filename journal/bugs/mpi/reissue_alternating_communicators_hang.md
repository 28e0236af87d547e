# Reissue alternating communicators hang

Class: crash or hang. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/reissue_alternating_communicators_hang.sh`.

## Symptom

A worker counts its tasks, which alternate between two communicators. One death hangs the job.

## Cause

The new process waits on one communicator while its next task is on the other. CheckDeadlock saw that only before the last
replayed task.

## Fix

As in reissue_counted_loop_hangs_after_death_in_first_generation.md.

## Cost

The same.
