# Reissue testany never gets filler

Class: crash or hang. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/reissue_testany_never_gets_filler.sh`.

## Symptom

A worker polls for a task or the end of a generation with MPI_Testany. It posts the MPI_Irecv of a generation's
parameters at its start, and waits for it when it has a task. The worker is killed once, in generation 2. CONTROL=1
makes the task the second request; the worker is still killed.

Expected: exit status 0 and the total 90.

Observed: the job hangs.

## Cause

Replay::HandleStall acts at every 100th stall of a poll, and MPI_Testany reports one for each request. With two requests
the 100th is always the second one's, which matches no filler. A matched prerequisite now needs fillers too.

## Fix

Polls are counted for each communicator and tag.

## Cost

None measured.
