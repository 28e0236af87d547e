# Small fields exceed store_size

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/small_fields_exceed_store_size.sh`.

## Symptom

2,000 fields of 100 bytes took 8 MB of a store of 1 MB.

## Cause

A blob counted with its contents, and not with its file's blocks.

## Fix

`GetDiskSize` rounds the file up to 4 KiB. The gateway, the planner's budget and the folds all use it.

## Cost

A store of small fields is full sooner. A file system with larger blocks still uses more than is counted.
