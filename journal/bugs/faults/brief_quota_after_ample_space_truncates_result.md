# Brief quota after ample space truncates result

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/faults/brief_quota_after_ample_space_truncates_result.sh`.

## Symptom

More than 1 GiB is free at the start. Another process then uses up the quota for under a second, and the model ignores a
failed write.

## Cause

The free space was read at most once a second, at the stops of the observer.

## Fix

It is read at each open for writing. That does not cover a file that was opened earlier:
brief_quota_truncates_file_that_is_already_open.md.

## Cost

See full_project_disk_truncates_result.md.
