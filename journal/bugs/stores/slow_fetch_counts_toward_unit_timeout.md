# A slow fetch counts toward `unit_timeout`

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/stores/slow_fetch_counts_toward_unit_timeout.sh`.

## Symptom

Rows whose command took milliseconds failed behind a link of 10 Mb/s.

## Cause

`unit_timeout` covered all of `compute_result`, in which the worker fetches upstream files.

## Fix

`InputWaitClock` measures the waits for stores and shared files, and `WorkerNode` subtracts them from the time that `unit_timeout` and the check for a hang compare.

## Cost

`unit_timeout` no longer bounds a transfer; the store has its own timeouts.
