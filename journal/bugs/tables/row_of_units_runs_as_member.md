# Row of units runs as member

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/row_of_units_runs_as_member.sh`.

## Symptom

Promise: a table with a row of units or a repeated header is refused before anything starts.

Expected: these tables are refused with exit status 2.

Observed: if only one numeric column has a unit, the model gets "mm" as that parameter, and all unit ids shift. After
two files with different column orders are joined, the second header runs as a member, and the rows below it have their
parameters exchanged. The exit status is 0. There is at most a warning that a column is passed on as written.

## Cause

TableParser::CheckUnitsRow in src/table/input/parser/table_parser.cc needs two units, or one in brackets. ReadRows
compares a row with the header only in the same order. Confirmed by the control.

## Fix

A lone word above the numbers of a used column is refused, and so is the header in any order.

## Cost

A first row such as `auto` needs `--text-column`.
