# Trailing delimiter fills truncated output

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/trailing_delimiter_fills_truncated_output.sh`.

## Symptom

A model writes a comma after each value, and stops early with status 0. The user declares `shape` and `missing`.
CONTROL=1 declares no missing value.

Expected: the member fails, as in 0.3.0.

Observed: it is saved with status 0. A series of half the length becomes 1.5 -9999 2.5 -9999 3.5 -9999, so its values
are at other time steps. A row without its last value gets the marker.

## Cause

CountMarginCells in text_reader.cc counts the cells after the final delimiters if that fits the shape.

## Fix

The count of a shape never makes a final delimiter a cell. It makes a leading one a cell only in a single row, and not
for tabs or bars.

## Cost

None measured.
