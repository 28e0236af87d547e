# Reissue counted loop with new communicators

Class: crash or hang. Found by: a trial (plain use).
Test: `tests/cases/bugs/mpi/reissue_counted_loop_with_new_communicators.sh`.

## Symptom

A worker counts its tasks, and each generation has its own MPI_Comm_dup. The job hangs after a restart.

## Cause

MPI_Comm_dup sends no message, so all generations form one gap. The new process waits on the first communicator, and its
replay has tasks only on the last.

## Fix

The last task of a gap with several communicators is always replayed. A worker that blocks before it gets a complete replay,
or else is refused.

## Cost

That worker repeats all its tasks.
