# Reissue death in finalize loses worker file

Class: lost data. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_death_in_finalize_loses_worker_file.sh`.

## Symptom

A worker is killed in `MPI_Finalize`. The job ends with status 0, and that worker's buffered file is empty.

## Cause

Rank 0 counted the dead process's `MPI_Finalize`, and the new process exited as soon as rank 0 had left.

## Fix

Rank 0 leaves only after a live process of each worker has confirmed the end. A worker that is killed after `MPI_Finalize` gives status 1.

A process that starts after rank 0 has left exits with status 0. Failing there was tried, and failed jobs whose rank had moved and finished before its
new allocation started. So a kill in the round trip between a worker's confirmation and the return of its `MPI_Finalize` can still go unnoticed.

## Cost

`MPI_Finalize` takes one more round trip, and waits for a replay.
