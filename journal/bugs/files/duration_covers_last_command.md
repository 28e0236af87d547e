# Duration covers last command

Class: other. Found by: a trial (status page).
Test: `tests/test_status_page.py`, `test_duration_of_a_resumed_job_is_named_as_that_of_its_latest_run`.

## Symptom

After a repeated command, "Duration" is 188 ms beside the counts of the whole job.

## Cause

The start and the end are those of the latest `run`.

## Fix

The labels say so. No stored file has the durations of earlier runs.

## Cost

None measured.
