# Sample is named all members

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_range_of_a_sample_is_named_so`.

## Symptom

The band "all members" is narrower than the range that `summarize` gives.

## Cause

It is the range of a sample.

## Fix

The legend says so.

## Cost

None measured.
