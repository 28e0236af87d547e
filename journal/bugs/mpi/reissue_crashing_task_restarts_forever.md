# Reissue crashing task restarts forever

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_crashing_task_restarts_forever.sh`.

## Symptom

A worker acknowledges each task with a first result message, checks with MPI_Iprobe whether rank 0 has cancelled it, and
then computes and sends the value. Task 5 crashes every process. The table has the default result_messages.

Expected: a nonzero exit status after 3 crashes.

Observed: the worker is restarted without a limit, about 2,000 times in 15 s, and the job never ends.

## Cause

The failed MPI_Iprobe makes WorkerEndpoint::HandleStall send kIdle. MasterEndpoint::Record
(src/mpi/reissue/master_endpoint.cc) resets death_count if FindUnansweredTask is null, and the first result message
makes it null, although the answer is incomplete.

## Fix

An idle report resets the count of deaths only if the worker has no task whose answer may be incomplete.

## Cost

None measured.
