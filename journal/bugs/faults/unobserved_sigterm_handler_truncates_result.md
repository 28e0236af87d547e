# Unobserved SIGTERM handler truncates result

Class: wrong answer. Found by: work on the code (sites).
Test: `tests/cases/bugs/faults/unobserved_sigterm_handler_truncates_result.sh`.

## Symptom

With observe = false, a unit installs a SIGTERM handler that ends its time loop cleanly. Its worker gets SIGTERM on day
10, as at the end of an allocation.

Expected: the saved result has all 20 days.

Observed: status 0, and the result has 10 days.

## Cause

The unit's handler replaces the worker's, and no tracer sees the signal, so the attempt does not count as interrupted.

## Fix

The rank library defines `sigaction` and `signal`. In a worker without the observer, they chain a SIGTERM handler to the
worker's. Python calls the C library's own, so the worker also chains a replaced handler at each tick.

## Cost

A Python unit's handler is not covered until the worker's next tick.
