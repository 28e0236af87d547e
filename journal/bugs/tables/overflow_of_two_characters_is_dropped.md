# Overflow of two characters is dropped

Class: wrong answer. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/tables/overflow_of_two_characters_is_dropped.sh`.

## Symptom

The first column is two characters wide, and overflows to "##" after row 99. Those rows are dropped as comments.

Expected: the flows 1.5 and 90.5, or a failure.

## Cause

An overflow took three `#`.

## Fix

Below the first row, two suffice for the refusal of comment_with_tab_is_saved_as_row.md.

## Cost

None.
