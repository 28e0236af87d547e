# Equal years form two groups

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/equal_years_form_two_groups.sh`.

## Symptom

2001 and 2001.0 were two years.

## Cause

Groups compared the cells' text, and nothing checked it.

## Fix

`CheckKeyColumn` refuses an empty cell, a spreadsheet's error and two spellings of one number, in each column that groups or joins rows.

## Cost

One pass over the column.
