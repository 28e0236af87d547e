# Old rows of nan are saved

Class: wrong answer. Found by: a trial (scripts).
Test: `tests/cases/bugs/tables/old_rows_of_nan_are_saved.sh`.

## Symptom

Members append to an old output of a wildcard whose rows are all NaN. Their results begin with those rows.

## Cause

`IsHeaderOnly` looked only for digits.

## Fix

Markers of missing values count too. In the first line only NaN does, since `Na` or `inf` may name a column.
Beside other words only NaN, `NA` and `n/a` do (tables/header_with_infiltration_column_is_refused).

## Cost

A later line of a header with such a word needs `skip`.
