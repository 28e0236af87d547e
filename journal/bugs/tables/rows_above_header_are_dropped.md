# Rows above header are dropped

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/rows_above_header_are_dropped.sh`.

## Symptom

Promise: each row is one unit; a malformed table is refused.

Expected: if `sort` or `shuf` has moved the header below some rows, the table is refused, as one of numbers is.

Observed: if at most half of a row's cells are numbers, the rows above the header are skipped as titles. One of three
members runs, with exit status 0 and no warning.

## Cause

TableParser::CheckTitle in src/table/input/parser/table_parser.cc refuses only a row of mostly numbers, and does not
compare its cells with the kinds of the columns. Confirmed by the control.

## Fix

A line above the header is refused if it has the rows' width, and a number where they have numbers or they have none.

## Cost

A title of that form needs `--header-line`.
