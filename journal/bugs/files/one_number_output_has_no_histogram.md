# One number output has no histogram

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_percentiles_keep_their_digits_beside_an_outlier`.

## Symptom

An output of one number without `shape=scalar` is drawn as a faint line.

## Cause

The kind of plot followed the declared shape.

## Fix

A field with one element gets a histogram.

## Cost

None measured.
