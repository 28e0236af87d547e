# Column index is taken for name

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/column_index_is_taken_for_name.sh`.

## Symptom

The user selects a column of a text output by its number. A comment or a row happens to have the same digits. CONTROL=1
has other digits in the comment and in the row.

Expected: that column, as in 0.3.0.

Observed: column=1200 fails with "select the column by number". column=03 saves a part of column 2, with status 0.

## Cause

IsNumberInHeader in text_cells.cc accepts any line that starts with a word and has the number, and compares the number
with that line's width, not with the width of the rows.

## Fix

A number is a name only if no row is wide enough for that index. One with a leading zero that can be both fails.

## Cost

Such a column needs its plain index.
