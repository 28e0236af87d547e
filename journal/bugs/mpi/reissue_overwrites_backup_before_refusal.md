# Reissue overwrites backup before refusal

Class: lost data. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_overwrites_backup_before_refusal.sh`.

## Symptom

A task copies a large file and rewrites it. The job is refused only after the repeated copy has overwritten the backup.

## Cause

The check waited for the change that follows the read.

## Fix

If the dead process is known to have replaced a file that cannot be restored, the job ends before the task's first read of it, or its first append.

## Cost

None.
