# Read of growing log is refused

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/read_of_growing_log_is_refused.sh`.

## Symptom

Each member appends a line to a shared progress log, and prints the log's line count to standard error, without a lock.
No result depends on the log.

Expected: status 0, and every member is saved.

Observed: status 2, for a conflict.

## Cause

An attempt that reads back a file after another unit has written it has a conflict.

## Fix

The refusal prints the line for `ignored_paths`, with which the job passes
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: a member that saves `tail -n 1 progress.log` makes the same calls on that file, in the same order, and gets
another member's value. It must be refused. The two differ only in what the process does with the bytes, which no system
call shows. Comparing a second execution would append each line twice, and still accept a value that is wrong both
times.

## Cost

Unknown.
