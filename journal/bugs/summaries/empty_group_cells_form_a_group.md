# Empty group cells form a group

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/empty_group_cells_form_a_group.sh`.

## Symptom

The empty cells below merged ones formed a further year.

## Cause

Groups compared the cells' text, and nothing checked it.

## Fix

`CheckKeyColumn` refuses an empty cell, a spreadsheet's error and two spellings of one number, in each column that groups or joins rows.

## Cost

One pass over the column.
