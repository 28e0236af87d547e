# Steady rate is a burst

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_sustained_rate_is_no_burst`.

## Symptom

After workers are added, the new rate is beyond the axis.

## Cause

`getMaximumWithoutBursts` used only a percentile of the history.

## Fix

A level that lasts for four samples is on the axis.

## Cost

None measured.
