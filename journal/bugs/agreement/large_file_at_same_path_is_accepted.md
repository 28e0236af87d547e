# Large file at same path is accepted

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/agreement/large_file_at_same_path_is_accepted.sh`.

## Symptom

Two sites' copies of a file above 1 GiB have one path, size and time, and other contents.

## Cause

As in large_file_with_equal_time_is_accepted.md.

## Fix

The same.

## Cost

No further one.
