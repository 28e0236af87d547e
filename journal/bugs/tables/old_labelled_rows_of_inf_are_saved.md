# Old labelled rows of inf are saved

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/tables/old_labelled_rows_of_inf_are_saved.sh`.

## Symptom

Members append to a staged output of a wildcard whose old rows have a label and `inf`, but no digit. Their results begin
with those rows, with status 0. With `null` in place of `inf`, the members fail.

## Cause

`HasValue` takes such a row for a header, like `flow,inf`.

## Fix

The declared reader decides whether the old file has values (../../one-reader-for-values.md). Counting each `inf` after the
first line as a value had failed all members of an ordinary model (tables/header_with_infiltration_column_is_refused).

## Cost

None.
