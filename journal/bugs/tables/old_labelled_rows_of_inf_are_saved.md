# Old labelled rows of inf are saved

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/tables/old_labelled_rows_of_inf_are_saved.sh`.

## Symptom

Members append to a staged output of a wildcard whose old rows have a label and `inf`, but no digit. Their results begin
with those rows, with status 0. With `null` in place of `inf`, the members fail.

## Cause

`HasValue` takes such a row for a header, like `flow,inf`.

## Fix

Open. Counting each `inf` after the first line as a value failed all members of an ordinary model
(tables/header_with_infiltration_column_is_refused).

To avoid it: remove old outputs from the staged directory.

## Cost

None.
