# Reissue polling worker hangs after failed complete replay

Class: crash or hang. Found by: a trial (last repairs).
Test: `tests/cases/bugs/mpi/reissue_polling_worker_hangs_after_failed_complete_replay.sh`.

## Symptom

As reissue_count_after_generations_is_lost, but a worker polls with MPI_Iprobe for its next task. Rank 2 is killed once,
in the last generation. Its complete replay does not reproduce the wrong last answer that rank 0 has received, so it is
restarted with gaps again. It then polls for ever, while rank 0 and rank 1 are in MPI_Finalize. The tasks total 168
bytes.

Expected: the count 2, or an error.

## Cause

After a failed complete replay no other one is possible, and a poll never ends the job.

## Fix

A replay now gives each call its logged outcome, without a size limit, and omits no task unless that is declared
([the rule](../../mpi-logged-replay.md)).

Before that: Open: it is a form of ../mpi/reissue_poll_beyond_archive_hangs.md.

## Cost

None.
