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

Open, and not yet tried. The master would have to check the link count before each write, and then begin a new segment
and replace `commit`.

To avoid it: copy a running job with `cp -a`.

## Cost

None.
