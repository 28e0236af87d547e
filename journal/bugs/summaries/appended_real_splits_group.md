# Appended real splits group

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/appended_real_splits_group.sh`.

## Symptom

A fixed-width field gave an appended 1 a decimal point, and so another group.

## Cause

Groups compared the cells' text, and nothing checked it.

## Fix

`CheckKeyColumn` refuses an empty cell, a spreadsheet's error and two spellings of one number, in each column that groups or joins rows.

## Cost

The remedy is `--recompute`, since the saved rows got the other spelling.
