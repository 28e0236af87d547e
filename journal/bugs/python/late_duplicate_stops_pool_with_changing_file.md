# Late duplicate stops pool with changing file

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/late_duplicate_stops_pool_with_changing_file.sh`.

## Symptom

A script writes rain.txt before each Pool.map, which the documents allow. The remote site's gateway is paused during the
first call, so the home site repeats its units. The gateway continues during the second call.

Expected: the results of both calls.

Observed: the job ends with RefusedError, "this run differs from revision 1 ... in: file rain.txt".

## Cause

InputFileGuard::AddBatchFiles also takes the file records of late duplicates, and InputFileMonitor::MayChange
decides by the job's unit count when a record arrived, not by the round of its unit.

## Fix

The master ignores the files of a batch without a needed result, and acknowledges it as incomplete, so that its worker
reports them again.

## Cost

None.
