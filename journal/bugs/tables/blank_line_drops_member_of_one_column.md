# Blank line drops member of one column

Class: wrong answer (K30). Found by: work on the code (formats).
Test: `src/table/input/parser/table_parser_test.cc`.

## Symptom

In a table of one column, a spreadsheet writes an empty cell as a blank line. That member was dropped with a warning.

## Cause

The parser skipped every blank line.

## Fix

A blank line between the rows of such a table is refused.

## Cost

None.
