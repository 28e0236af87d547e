# Comment with numbers is saved as row

Class: wrong answer. Found by: tester, clients and formats.
Test: `tests/cases/bugs/scripts/comment_with_numbers_is_saved_as_row.sh`.

## Symptom

A CSV output has a comment line of two "#" in its first cell, which gives each column's gauge number. The line is saved
as a row of data, although "lines that start with # are ignored".

Expected: the discharges 1.5 3.5, as in 0.3.0.

## Cause

Two or more `#` before a delimiter counted as a value that was too wide, anywhere in the file.

## Fix

That takes three `#`. In the first row, where a comment is as likely, the member fails and the message names `skip` and
`ragged`.

## Cost

Release 0.3.0 ignored a first line such as `###,7154500`; it now needs `skip=1`.
