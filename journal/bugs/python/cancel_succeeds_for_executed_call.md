# Cancel succeeds for executed call

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/cancel_succeeds_for_executed_call.sh`.

## Symptom

A done callback takes 10 s, as a plot may. Before it ends, the script cancels its remaining futures.

Expected: no call has run whose future was cancelled.

Observed: cancel() returns True for calls that workers have already executed.

## Cause

Callbacks run on the dispatcher's thread, which also sends the heartbeat. After 5 s without one,
CallServer::CheckTimeouts releases all calls, while their futures stay cancellable.

## Fix

A thread that runs no user code sends the heartbeat. During a long check in the script, the dispatcher releases the held
calls itself.

## Cost

During a long callback, workers get no further calls, as with a ProcessPoolExecutor.
