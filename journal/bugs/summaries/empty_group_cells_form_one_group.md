# Empty group cells form one group

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/empty_group_cells_form_one_group.sh`.

## Symptom

Rows without a year counted as one more annual maximum.

## Cause

Groups compared the cells' text, and nothing checked it.

## Fix

`CheckKeyColumn` refuses an empty cell, a spreadsheet's error and two spellings of one number, in each column that groups or joins rows.

## Cost

One pass over the column.
