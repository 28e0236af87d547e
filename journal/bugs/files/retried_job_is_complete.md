# Retried job is complete

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_retried_units_of_a_stopped_job_are_neither_counted_nor_plotted`.

## Symptom

After `retry` on a complete job, the state is `complete`, and the selected results are plotted.

## Cause

The status applied only a queued limit.

## Fix

The status and the plots leave out the units of pending retries, and the state is `interrupted`.

## Cost

None measured.
