# Trailing delimiter fails with missing

Class: other. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/trailing_delimiter_fails_with_missing.sh`.

## Symptom

A model writes a tab or a comma after each value, and marks missing values with -9999. The user declares that marker.
CONTROL=1 declares no missing value.

Expected: the values, as in 0.3.0, and as without `missing`.

Observed: every member fails with "has an empty cell at the end of every row", also with ragged=yes. A row whose length
differs between members has no shape that the user could declare instead.

## Cause

CountMarginCells in text_reader.cc.

## Fix

The rule is removed: `missing` does not make a final delimiter a cell.

## Cost

A last column that is empty in every row is saved only with a shape of two dimensions, such as `Nx3`.
