# Overflowing random field is refused

Class: other. Found by: a trial (takeover histories).
Test: `tests/cases/bugs/agreement/overflowing_random_field_is_refused.sh`.

## Symptom

A random field with values near `DBL_MAX` failed its check after one repetition.

## Cause

Its variation between executions was NaN, which counted as 0.

## Fix

That of overflowing_no_data_value_hides_differing_site.md.

## Cost

None.
