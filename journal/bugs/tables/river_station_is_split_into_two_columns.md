# River station is split into two columns

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/river_station_is_split_into_two_columns.sh`.

## Symptom

A profile has river stations such as 10+50.25 in its first column, and stages in its second. column=Stage fails, with the
advice "select the column by number". With column=2,skip=1 the member then saves 50.25 and 0, the ends of the stations, in
place of the stages 7.5 and 8.5. The status is 0, also with shape=2 and delimiter=space.

## Cause

CellReader::AppendTouchingNumbers (src/table/output/text/text_cells.cc) splits a cell at "+" as it does at "-", even after an
integer and before a leading zero, and a column's number is not checked against anything.

## Fix

A `+` after an integer without one does not end a number.

## Cost

None.
