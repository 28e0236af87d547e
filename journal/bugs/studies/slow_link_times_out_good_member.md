# A group times out while its files cross a link

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/slow_link_times_out_good_member.sh`.

## Symptom

A `group_by` row failed while metacomm fetched its temporary files from another site.

## Cause

`unit_timeout` covered all of `compute_result`, in which the worker fetches upstream files.

## Fix

`InputWaitClock` measures the waits for stores and shared files, and `WorkerNode` subtracts them from the time that `unit_timeout` and the check for a hang compare.

## Cost

`unit_timeout` no longer bounds a transfer; the store has its own timeouts.
