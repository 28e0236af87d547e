# Overflow row with decimal comma is dropped

Class: wrong answer. Found by: a trial (clients and formats).
Test: `tests/cases/bugs/tables/overflow_row_with_decimal_comma_is_dropped.sh`.

## Symptom

A model's formatter fills a cell with "#" if its value is too wide, here the volume at the flood's peak. With commas
between the cells, that row is read. With semicolons and decimal commas, with tabs, or with a space before the comma, it
is taken for a comment: the member is saved without its peak, and later values move up.

Expected: each member has the discharges 1.5 90.5 3.5, or fails.

## Cause

The test for an overflow knew only decimal points, and needed a comma, semicolon or bar directly after the `#`.

## Fix

It takes both decimal marks, tabs, and spaces before the delimiter, and the member fails. Between spaces alone, such a
line is a comment, as the manual says: a heading such as `### 2020` looks the same.

## Cost

None.
