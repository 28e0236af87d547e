# Copy with equal inode deletes original fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/copy_with_equal_inode_deletes_original_fields.sh`.

## Symptom

`clean` of a copy on another disk, where it has the original's inode number, deletes the original's fields.

## Cause

Only the inode number identified the directory.

## Fix

The job also has the directory's birth time.

## Cost

On a file system without birth times, only the inode number counts.
