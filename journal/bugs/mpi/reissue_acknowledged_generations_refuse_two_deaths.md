# Reissue acknowledged generations refuse two deaths

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/reissue_acknowledged_generations_refuse_two_deaths.sh`.

## Symptom

Each generation ends with a constant acknowledgement. After one death of each worker, `MPI_Finalize` ends a correct job.

## Cause

As in reissue_count_after_generations_is_lost.md, but no intact worker is left for the comparison.

## Fix

The same: a complete replay verifies the last answers.

## Cost

Each such worker repeats all its tasks.
