# Header with infiltration column is refused

Class: other. Found by: a trial (messages).
Test: `tests/cases/bugs/tables/header_with_infiltration_column_is_refused.sh`.

## Symptom

Members append to a staged output of a wildcard that has only a title and the header `flow,inf`. All fail.

## Cause

Since tables/old_rows_of_nan_are_saved, each marker of a missing value after the first line was an old value.

## Fix

Beside a word that is no marker, only NaN, `NA` and `n/a` count.

## Cost

Old rows without any digit, each with a label and only `inf` or `null`, pass for a header, as in release 0.3.0.
