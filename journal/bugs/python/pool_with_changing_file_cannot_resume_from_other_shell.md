# Pool with changing file cannot resume from other shell

Class: other. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/pool_with_changing_file_cannot_resume_from_other_shell.sh`.

## Symptom

A script rewrites a data file before each call of its Pool. A resume with one more environment variable is refused.

## Cause

The resume's check repeated the first call's unit on the file's latest version.

## Fix

A saved unit that has read another version of a file refuses no resume (../../checks-of-open-calls.md).

## Cost

None.
