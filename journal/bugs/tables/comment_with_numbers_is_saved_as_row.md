# Comment with numbers is saved as row

Class: wrong answer. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/tables/comment_with_numbers_is_saved_as_row.sh`.

## Symptom

A CSV output has a comment line of two "#" in its first cell, which gives each column's gauge number. The line is saved
as a row of data, although "lines that start with # are ignored".

Expected: the discharges 1.5 3.5, as in 0.3.0.

## Cause

Two or more `#` before a delimiter counted as a value that was too wide, anywhere in the file.

## Fix

Above the first row, two `#` start a comment. For the other forms, see ../tables/comment_with_tab_is_saved_as_row.md.

## Cost

None.
