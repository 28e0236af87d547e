# Reissue polling worker deadlocks

Class: crash or hang. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_polling_worker_deadlocks.sh`.

## Symptom

A worker answers with a header, waits until rank 0 has room for the values, and then sends them. It waits by polling
with MPI_Test and sleeping, as programs do to leave the processor free. The table has result_messages = 2. No fault is
injected.

Expected: exit status 0 and the total 385, as with MPI_Wait, or without [mpi_reissue].

Observed: the job hangs at its first task. Rank 0 waits in MPI_Recv for a header whose MPI_Send has returned. A polling
worker that requests its next task after a stop message with a task's tag hangs in the same way.

## Cause

Rank 0 holds a kPartialOutput back until the worker sends another header. WorkerEndpoint::HandleStall
(src/mpi/reissue/worker_endpoint.cc) sends one for a blocking call, but never for Stall::Kind::kPoll.

## Fix

A worker releases its partial answer after 100 polls, as it does in a blocking call.

## Cost

None measured.
