# Accept changes fails rows after precision change

Class: other. Found by: a tester (clients).
Test: `tests/cases/bugs/python/accept_changes_fails_rows_after_precision_change.sh`.

## Symptom

After a change of `precision` or `units`, the refusal offers `accept_changes=True`, with which every new row fails.

## Cause

The comparison of calls took these options for a change that a revision may accept.

## Fix

`CompareResultOptions` refuses them before the start unless `recompute=True` is given, or nothing is saved.

## Cost

None.
