# Reissue acknowledgement overtakes task

Class: crash or hang. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/reissue_acknowledgement_overtakes_task.sh`.

## Symptom

Rank 0 acknowledges each result. A worker receives with MPI_ANY_TAG, and leaves its loop at anything but a task. It is
killed once, in task 5 of 10. CONTROL=1 kills no worker.

Expected: exit status 0 and the total 55, or a refusal.

Observed: the job hangs. The new worker is in MPI_Finalize, and rank 0 waits for its answer.

## Cause

WorkerLog cuts the answered tasks but keeps their acknowledgements, and Replay::ReleaseStep delivers the first one right
after its gap, to the receive of a task. Nothing refuses MPI_Finalize with steps left to replay.

## Fix

A worker reports that it awaits a message after a result without asking for a task. Its replay then restores every gap
of one task, so each acknowledgement waits for its result. MPI_Finalize is refused while a replayed task is left.

## Cost

Such a worker repeats all its acknowledged tasks, as it did through fillers when it received by tag.
