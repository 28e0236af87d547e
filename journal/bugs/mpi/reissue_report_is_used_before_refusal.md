# Reissue report is used before refusal

Class: other. Found by: developer, MPI.
Test: `tests/cases/bugs/mpi/reissue_report_is_used_before_refusal.sh`.

## Symptom

A worker answers a stop value, which has the task's tag, with the sum of its 10 tasks. It is killed once. The job ends
with status 1, but rank 0 has printed an incomplete sum by then.

Expected: the sum 55, or no sum.

## Cause

The report looks like any answer until the worker calls MPI_Finalize, and is judged by the last answers of all workers.

## Fix

Open. Withholding it until then deadlocks a correct rank 0 that stops its workers one after another. Discard the output
of a failed job, or give the stop message a tag of its own: the report is then refused at its send.

## Cost

Unknown.
