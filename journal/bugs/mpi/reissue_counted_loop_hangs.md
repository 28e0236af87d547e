# Reissue counted loop hangs

Class: crash or hang. Found by: tester, MPI.
Test: `tests/cases/bugs/mpi/reissue_counted_loop_hangs.sh`.

## Symptom

Each worker takes a fixed number of tasks, and then tells rank 0 with an empty message that it has finished. Rank 0
receives every message with MPI_ANY_TAG. One worker is killed once.

Expected: exit status 0 and the total 820, or a refusal.

Observed: the job hangs for ever, without a message. The worker waits for the tasks that its replay has omitted.

## Cause

The worker gets fillers only after AnnounceWait. MasterEndpoint::HandleStall (src/mpi/reissue/master_endpoint.cc)
announces no wait for MPI_ANY_TAG, a result's tag, MPI_Waitany or a poll, although the worker has no task, and nothing
detects the deadlock.

## Fix

Open.

## Cost

Unknown.
