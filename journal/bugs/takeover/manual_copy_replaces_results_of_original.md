# Manual copy replaces results of original

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/manual_copy_replaces_results_of_original.sh`.

## Symptom

At a manual site, the replicas replace the results of a renamed directory with those of its resumed copy.

## Cause

A copy was recognized only while its original was at the recorded path, and manual replicas are not asked.

## Fix

With a manual site and replicas, a directory with another location and inode is refused without `--adopt`.

## Cost

A move to another file system needs `--adopt` there.
