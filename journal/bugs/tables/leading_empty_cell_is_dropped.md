# Leading empty cell is dropped

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/leading_empty_cell_is_dropped.sh`.

## Symptom

Promise: an empty cell fails the member, unless `missing` gives the value to save for it.

Expected: an empty first cell is saved as the missing value, or the member fails.

Observed: the row ",0.5,12" is saved as [0.5 12], with and without `missing`, so its values move to other indices. With
shape=3 the member fails although `missing` is given. An empty line between the header and the first value of a single
column is dropped too; one between two values fails.

## Cause

TextReading::CountMarginCells in src/table/output/text/text_reader.cc takes cells that are empty in every row for a
margin, even in a file of one row. ReadColumn tests for an empty line only after the first row. Confirmed.

## Fix

A shape decides whether empty cells at the ends of all rows are values. Without one, a leading empty cell fails, and so
does a final one if `missing` is declared. An empty line below the header of a single column fails like any other.

## Cost

Such files need a `shape`. Without `missing`, a final delimiter is still no cell.
