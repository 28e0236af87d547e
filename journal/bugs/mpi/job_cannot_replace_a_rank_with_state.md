# Job cannot replace a rank with state

Class: other. Found by: review of the documents (K47, K51).
Test: `test_death_of_rank_0_ends_the_job`, `test_silent_worker_is_replaced` and `test_killed_agent_does_not_end_the_job`
in `tests/test_mpi_reissue.py`.

## Symptom

Under [mpi_reissue], the job waits for a silent rank 0. Without that table, the death of an agent ends the job, and so
does a rank that is silent for `reissue_timeout`.

## Cause

Such a rank has state that no other process holds, and a paused process cannot be told from a lost one. Ranks die with
their agent, which holds their output and collects their exit status.

## Fix

Inherent. Waiting for rank 0 is the only outcome that keeps its results. A program survives the other faults with
[mpi_reissue] or an error handler, and a pause with a longer `reissue_timeout`.

## Cost

None.
