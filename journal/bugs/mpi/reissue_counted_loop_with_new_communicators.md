# Reissue counted loop with new communicators

Class: crash or hang. Found by: tester, plain use.
Test: `tests/cases/bugs/mpi/reissue_counted_loop_with_new_communicators.sh`.

## Symptom

A worker counts its tasks, and each generation has its own MPI_Comm_dup. The job hangs after a restart.

## Cause

MPI_Comm_dup sends no message, so all generations form one gap. The new process waits on the first communicator, and its
replay has tasks only on the last.

## Fix

A gap with several communicators causes a complete replay. If that is impossible, a worker that blocks before a replayed task
is refused.

## Cost

A worker that takes consecutive tasks from different communicators repeats them all, even if it counts none.
