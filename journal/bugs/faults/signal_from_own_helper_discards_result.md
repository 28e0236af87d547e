# Signal from own helper discards result

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/faults/signal_from_own_helper_discards_result.sh`.

## Symptom

Each unit starts a helper under `timeout`, which gives it another process group. The helper sends SIGUSR1 to the unit
when it is ready, and the unit has a handler for that.

Expected: the job ends with 4 saved results.

Observed: A unit's own helper, in another process group (timeout, setsid), sends it SIGUSR1 for which it has a handler:
every result is discarded, and all 4 units fail after 208 successful executions.

## Cause

src/ensemble/worker/drain_signal.cc, IsFromUnit and RequestDrain (7422ce39): tests the process group, not descent.

## Fix

A signal from any descendant of the worker is the unit's own.

## Cost

A helper that has been reaped before the handler runs still counts as outside, and costs that attempt.
