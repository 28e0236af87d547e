# Job end kills member that truncated appended file

Class: lost data. Found by: a trial (restarts).
Test: `tests/cases/bugs/faults/job_end_kills_member_that_truncated_appended_file.sh`.

## Symptom

A late member at a cut-off site opens its shared file with `O_APPEND`, and empties it. The job's end kills it, so a
saved member's file stays empty, with status 0.

## Cause

`FileRules::HasOutputs` left out appended files, and saw neither `O_TRUNC` with `O_APPEND` nor `ftruncate`.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: Both now count, so the job waits for that attempt.

## Cost

A traced process stops at each `ftruncate`.
