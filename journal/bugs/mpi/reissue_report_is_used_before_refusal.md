# Reissue report is used before refusal

Class: other. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_report_is_used_before_refusal.sh`.

## Symptom

A worker answers a stop value, which has the task's tag, with the sum of its 10 tasks. It is killed once. The job ends
with status 1, but rank 0 has printed an incomplete sum by then.

Expected: the sum 55, or no sum.

## Cause

The report looks like any answer until the worker calls MPI_Finalize, and is judged by the last answers of all workers.

## Fix

K33. Rank 0 holds back each answer of a process that lacks tasks until that process next receives, probes or calls
MPI_Finalize, and judges the last answers at each worker's MPI_Finalize. reissue_report_before_barrier_is_used has the
remaining form.

## Cost

Without `stop_tags`, such an answer is delayed until the worker's next receive, by at most 5 s.
