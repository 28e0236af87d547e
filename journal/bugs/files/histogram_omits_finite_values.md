# Histogram omits finite values

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_histogram_has_every_finite_value`.

## Symptom

With many infinite values, the histogram shows 4 of 80 finite ones.

## Cause

`ChooseBinEdges` fell back to 0.

## Fix

The axis spans the finite values, and the caption counts the others.

## Cost

None measured.
