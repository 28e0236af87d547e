# Reissue removes moved input

Class: lost data. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_removes_moved_input.sh`.

## Symptom

A task renames a large input, and its worker dies. The restart removes the new name, and cannot restore the old one.

## Cause

Each file was restored by itself.

## Fix

Nothing is taken back if a file that cannot be restored was moved, or read and replaced.

## Cost

The task then runs again on the dead process's files, under the check for repeated updates.
