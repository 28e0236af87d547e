# Full store fails largest row

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/full_store_fails_largest_row.sh`.

## Symptom

With `allow_failures`, a study whose largest row does not fit the store has status 0 without that row.

## Cause

Each refused write counted as a loss of the unit.

## Fix

A refused write costs no attempt. The run stops with status 1 once only such rows are left.

## Cost

Until then, one worker repeats that row.
