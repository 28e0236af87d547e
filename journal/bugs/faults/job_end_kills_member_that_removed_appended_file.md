# Job end kills member that removed appended file

Class: lost data. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/faults/job_end_kills_member_that_removed_appended_file.sh`.

## Symptom

A late member at a cut-off site appends to its shared file, and removes it. The job's end kills it, so a saved member has no
file, with status 0.

## Cause

`FileRules::RemoveFile` takes a file that the attempt has opened for writing for a temporary one, even if it had contents
before. `HasOutputs` is then false.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: Open, and not attempted.

To avoid it: remove the file before opening it.

## Cost

None.
