# Quoted label of number signs is refused

Class: other. Found by: a trial (adoption and text outputs).
Test: `tests/cases/bugs/tables/quoted_label_of_number_signs_is_refused.sh`.

## Symptom

A CSV output quotes its labels, and one label is "###". The cell is quoted, so the row is no comment, and the selected
column is intact. The check for an overflow now examines the unquoted cell and fails the member, also with ragged=yes.

Expected: the flows 1.5 90.5 3.5.

## Cause

The test for an overflow saw the cell without its quotes.

## Fix

The line itself must start with `#`.

## Cost

None.
