# Observer stops fortran model at each rewind

Class: other. Found by: a trial (last repairs).
Test: `tests/cases/bugs/files/observer_stops_fortran_model_at_each_rewind.sh`.

## Symptom

A Fortran model rewinds and rewrites a scratch unit in each time step. gfortran calls ftruncate each time, and the
observer now stops the member at every such call, although the file was not opened to append. With 10,000 calls, a
member of 0.16 s took 0.7 s.

Expected: the number of stops does not grow with the number of time steps.

Observed: a job with 10,000 rewinds per member took 4.4-5.3 s instead of 1.2-1.3 s.

## Cause

The observer stops at every `ftruncate`, since a filter cannot tell whether the file is open to append.

## Fix

The observer no longer stops at `ftruncate`. The [fence](../../fences.md) acts at the open.

In release 0.4.0: open. Stopping only for a length of 0 was tried, and lost a file
(../faults/job_end_kills_member_that_truncated_file_to_its_header.md).

## Cost

None.
