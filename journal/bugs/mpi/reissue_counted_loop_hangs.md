# Reissue counted loop hangs

Class: crash or hang. Found by: a trial (MPI).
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

When rank 0 has waited or polled for 1 s, and no worker has a task, it tells the restarted workers, which then take
their fillers. The message of this script is then refused, as any that is no answer. A first version hung a random farm
with requests for work: a needless filler made the next request count as surplus. A request after the last filler now
cancels that.

## Cost

An idle restarted worker may repeat tasks while rank 0 waits.
