# Brackets in cell select other output

Class: wrong answer. Found by: a trial (formats).
Test: `test_brackets_in_a_cell_are_no_wildcard` in `tests/test_table_formats.py`.

## Symptom

With the cell `a[1]` and the output `q_{name}.txt` missing, `q_a1.txt` was saved.

## Cause

A path that does not exist was a glob, with its cells.

## Fix

Brackets alone make a glob only if the option has them.

## Cost

None.
