# Reissue probed acknowledgement hangs

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_probed_acknowledgement_hangs.sh`.

## Symptom

In each of two generations, rank 0 sends 5 tasks, acknowledges each result, and ends with a stop message and a barrier.
A worker receives every message through one function that probes first, as for a message of unknown size. It is killed
once, in task 4.

Expected: exit status 0 and the total 55, or a refusal.

Observed: A worker that takes its acknowledgement with MPI_Probe, Iprobe, Mprobe or Irecv+Test is killed once: the
replay gives an acknowledgement to the receive of a task, and the job hangs (or is falsely refused). 29 of about 110
such random protocols; none with MPI_Recv or MPI_Wait.

## Cause

src/mpi/reissue/replay.cc: HandleProbe and a polling HandleStall set may_have_asked_for_task_ even for a specific
non-task tag, so is_reply and WorkerLog::takes_replies_ stay false and RestoreCutTasks restores no gap (the fix of
reissue_acknowledgement_overtakes_task covers only blocking receives).

## Fix

That of mpi/reissue_wildcard_reply_is_taken_for_task.

## Cost

Such a worker repeats its tasks after a restart, like one that receives its acknowledgements with MPI_Recv.
