# A large upstream file fails its readers by `unit_timeout`

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/slow_input_link_fails_rows_by_unit_timeout.sh`.

## Symptom

The readers of a state of 60 MB failed before their command had started.

## Cause

`unit_timeout` covered all of `compute_result`, in which the worker fetches upstream files.

## Fix

`InputWaitClock` measures the waits for stores and shared files, and `WorkerNode` subtracts them from the time that `unit_timeout` and the check for a hang compare.

## Cost

`unit_timeout` no longer bounds a transfer; the store has its own timeouts.
