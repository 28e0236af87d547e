# Reissue polling worker with acknowledged sentinel hangs

Class: crash or hang. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/mpi/reissue_polling_worker_with_acknowledged_sentinel_hangs.sh`.

## Symptom

Each generation ends with an acknowledged task value. A worker that polls is killed after the first generation, and the job
hangs.

## Cause

The replay omits that value, so the process polls for one more generation while rank 0 is in MPI_Finalize. Only blocking
calls were checked for a deadlock.

## Fix

As in reissue_counted_loop_hangs_after_death_in_first_generation.md.

## Cost

The same.
