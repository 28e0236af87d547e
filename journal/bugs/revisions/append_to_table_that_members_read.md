# Append to table that members read

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/revisions/append_to_table_that_members_read.sh`.

## Symptom

Does not occur. Appended members that read the staged table would not find their rows in it.

## Cause

A running job stages the table with which it began.

## Fix

The fix of append_refused_for_table_in_model_directory refuses the append, or else those results.

## Cost

None.
