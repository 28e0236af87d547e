# Appended rows with new input are refused

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/revisions/appended_rows_with_new_input_are_refused.sh`.

## Symptom

Each member writes its own report, so units have side effects. All rows of a finished run have read the rainfall of
2020. The user downloads that of 2021, and appends rows for that year.

Expected: status 0, and every member is saved.

Observed: status 2, for the new file.

## Cause

The new units read a new file in place of one that all saved units read, and no saved unit can be repeated to check
that.

## Fix

A new file of an appended row replaces nothing if its path, with the first row's cells in place of that row's, is the
path that is no longer read. `appended_rows_accept_replaced_input.sh` shows that another new file is still refused.

## Cost

None. A path that a model computes from a cell, without the cell's text, still needs `--accept-changes`.
