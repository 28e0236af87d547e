# Read of growing log is refused

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/known/read_of_growing_log_is_refused.sh`.

## Symptom

Each member appends a line to a shared progress log, and prints the log's line count to standard error, without a lock.
No result depends on the log.

Expected: status 0, and every member is saved.

Observed: status 2, for a conflict.

## Cause

An attempt that reads back a file after another unit has written it has a conflict.

## Fix

Open: the observer cannot tell whether a result depends on the bytes that were read.

To avoid it: append and read under a lock, or do not read the log in a member.

## Cost

Unknown.
