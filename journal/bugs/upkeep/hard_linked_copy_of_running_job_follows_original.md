# Hard linked copy of running job follows original

Class: lost data. Found by: developer, result log.
Test: `tests/cases/bugs/upkeep/hard_linked_copy_of_running_job_follows_original.sh`.

## Symptom

A copy that `cp -al` makes of a running job follows the original until that job stops, so a `retry` there discards the
copy's results too.

## Cause

The master has `log/commit` and the last segment open. It separates linked files only when it opens them
(hard_linked_copy_replaces_original_results).

## Fix

The writer checks the link count before each append and each commit. It begins a new segment if the last one has another link,
and replaces `commit` with a copy.

## Cost

Two `statx` calls for each group commit, and one more segment for each such copy. As with `cp -a`, the copy is not atomic.
NFS may show a link that another host has made only after the next write.
