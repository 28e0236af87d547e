# Unobserved python sigterm handler truncates result

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/faults/unobserved_python_sigterm_handler_truncates_result.sh`.

## Symptom

Without the observer, a Python unit's own SIGTERM handler ends it early, and it is saved.

## Cause

The worker chained a handler only at its next tick.

## Fix

It wraps `_signal.signal`, and chains the handler while the signal is blocked.

## Cost

None.
