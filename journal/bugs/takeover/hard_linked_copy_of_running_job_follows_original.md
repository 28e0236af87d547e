# Hard linked copy of running job follows original

Class: lost data. Found by: work on the code (result log).
Test: `tests/cases/bugs/takeover/hard_linked_copy_of_running_job_follows_original.sh`.

## Symptom

A copy that `cp -al` makes of a running job follows the original until that job stops, so a `retry` there discards the
copy's results too.

## Cause

The master has `log/commit` and the last segment open. It separates linked files only when it opens them
(hard_linked_copy_replaces_original_results).

## Fix

The writer leaves the linked segment and `commit` before a record that may discard results (../../outdated-copies.md). Two earlier
attempts had left them as soon as they were linked, which made half of the copies on a slow file system unreadable, and 1 of 60.

## Cost

None.
