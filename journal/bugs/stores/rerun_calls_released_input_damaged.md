# Rerun calls released input damaged

Class: other promise. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/stores/rerun_calls_released_input_damaged.sh`.

## Symptom

`rerun` named neither the field nor the cause.

## Cause

As in ../studies/rerun_reports_released_input_as_damaged.md.

## Fix

The same.

## Cost

None.
