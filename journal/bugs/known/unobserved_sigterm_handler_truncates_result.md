# Unobserved SIGTERM handler truncates result

Class: wrong answer. Found by: developer, sites.
Test: `tests/cases/bugs/known/unobserved_sigterm_handler_truncates_result.sh`.

## Symptom

With observe = false, a unit installs a SIGTERM handler that ends its time loop cleanly. Its worker gets SIGTERM on day
10, as at the end of an allocation.

Expected: the saved result has all 20 days.

Observed: status 0, and the result has 10 days.

## Cause

The unit's handler replaces the worker's, and no tracer sees the signal, so the attempt does not count as interrupted.

## Fix

Open: an unobserved worker has no record of a signal that another handler takes.

To avoid it: return nonzero from the unit after the signal.

## Cost

Unknown.
