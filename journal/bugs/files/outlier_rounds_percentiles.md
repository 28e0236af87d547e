# Outlier rounds percentiles

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_percentiles_keep_their_digits_beside_an_outlier`.

## Symptom

With one value of -25000, the page prints a median of 1 for 0.697.

## Cause

`describeSubject` rounded to a hundredth of the bin width.

## Fix

It also keeps at least three digits of the value.

## Cost

None measured.
