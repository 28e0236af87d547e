# Moved output of another unit is saved

Class: wrong answer. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/moved_output_of_another_unit_is_saved.sh`.

## Symptom

The model writes its output to a fixed absolute path, as one whose configuration names an output directory does. The
wrapper then moves that file into its scratch directory, where it is the declared output. Two workers run at once.

Expected: status 2, or each member's own value.

Observed: status 0 or 1 without a word of a conflict, and many members are saved with another member's value.

## Cause

FileRules::RenameFile does not call RecordReadBack for its source, so CheckConflict returns at once. Later reads of the
file are private.

## Fix

A rename into a private directory reads its source. After a rename to a shared path, reading the target reads the
source, so a rotated log that nobody reads stays accepted.

## Cost

None.
