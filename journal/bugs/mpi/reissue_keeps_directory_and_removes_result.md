# Reissue keeps directory and removes result

Class: lost data. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_keeps_directory_and_removes_result.sh`.

## Symptom

The restart removes a task's result, and keeps its directory for an empty subdirectory. The task is skipped.

## Cause

Only directories that had become empty were removed.

## Fix

A new directory that loses a file goes, with the new directories and links in it.

## Cost

None.
