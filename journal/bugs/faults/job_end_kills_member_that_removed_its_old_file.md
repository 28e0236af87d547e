# Job end kills member that removed its old file

Class: lost data. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/job_end_kills_member_that_removed_its_old_file.sh`.

## Symptom

A late member at a cut-off site removes its old shared file, computes, and is killed at the job's end. The saved member has
no file, with status 0.

## Cause

`FileRules::HasOutputs` counted only the files that an attempt has opened.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: It also counts removals.

## Cost

The job's end waits for such an attempt, as for one that has truncated its file.
