# A slow worker with another result type restarts for ever

Class: hang. Found by: a test that failed twice on a loaded machine.
Test: `tests/test_stores.py::test_worker_with_another_store_is_refused`.

## Symptom

A job whose only worker declared another store for a field restarted it without end, instead of ending with status 2.

## Cause

By reading: the agent takes a process that exits after over 2 s for one that has run, and the job then waits for it. The test shows this only on a slow machine.

## Fix

Such a worker records `ExitReason::kRejected`, as for any other refusal.

## Cost

None.
