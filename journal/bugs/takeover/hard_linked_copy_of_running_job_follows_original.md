# Hard linked copy of running job follows original

Class: lost data. Found by: developer, result log.
Test: `tests/cases/bugs/takeover/hard_linked_copy_of_running_job_follows_original.sh`.

## Symptom

A copy that `cp -al` makes of a running job follows the original until that job stops, so a `retry` there discards the
copy's results too.

## Cause

The master has `log/commit` and the last segment open. It separates linked files only when it opens them
(hard_linked_copy_replaces_original_results).

## Fix

Open. Two attempts were undone, because each made some copies unreadable, which is worse:

1. The writer began a new segment, or replaced `commit`, as soon as that file had another link. cp links one file after the other,
   so half of the copies on a slow file system had a commit point in a segment that they lacked
   (slow_hard_linked_backup_is_unreadable).
2. It separated both files together, once both were linked. A single copy was then correct, but 1 of 60 consecutive copies was not:
   the separation from one copy fell between the listing and the links of the next.

The writer cannot see when a copy begins or ends. To avoid it: copy a running job with `cp -a`.

## Cost

None.
