# Reissue report before barrier is used

Class: other. Found by: developer, MPI.
Test: `tests/cases/bugs/mpi/reissue_report_before_barrier_is_used.sh`.

## Symptom

A restarted worker answers a stop value, which has the task's tag, with its sum, and enters a barrier. Rank 0 prints the
incomplete sum, and the job ends with status 1 only afterwards (K33). The same holds if rank 0 stops this worker before
any other.

## Cause

Up to that point, the messages equal those of a correct program: one that goes on with tasks after the barrier, or whose
workers all acknowledge the stop value alike.

## Fix

Open: holding the answer any longer deadlocks those programs, and refusing it ends them. Holding it until the worker's
next call was built, and covers a worker that calls MPI_Finalize next. To avoid it: give the stop message a tag of its
own, or discard the output of a failed job.

## Cost

None.
