# Append after moved master ends with status 3

Class: false stop. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/outages/append_after_moved_master_ends_with_status_3.sh`.

## Symptom

`run --append` had status 3 for a complete job whose master had moved.

## Cause

Only the first launcher resumed the job to copy results.

## Fix

A further launcher waits for the first one's lock, reads the outcome again, and resumes the job if that is still needed.

## Cost

None.
