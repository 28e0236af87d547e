# Preflight extrapolates from first rows

Class: other. Found by: review of the documents (K37).
Test: `test_projection_represents_a_sorted_table` in `tests/test_preflight.py`.

## Symptom

For a table that is sorted by duration, `preflight` projects the time from the shortest members.

## Cause

A trial ran the first 48 rows.

## Fix

It runs one unit of each 48th of the job, and projects from their mean duration.

## Cost

None. Members that are too long for `--wait` are still projected from the first one.
