# Small writes hide full store and fail largest row

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/small_writes_hide_full_store_and_fail_largest_row.sh`.

## Symptom

The only row that does not fit the store is recorded as failed, and a larger `store_size` does not bring it back.

## Cause

Each refused write counted as a loss of the unit, while small rows kept the run going.

## Fix

A refused write costs no attempt. The run stops with status 1 once only such rows are left.

## Cost

Until then, one worker repeats that row.
