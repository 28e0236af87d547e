# Wide table takes quadratic time

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/studies/wide_table_takes_quadratic_time.sh`.

## Symptom

With 50,000 columns, the master needed over 30 s of processor time for each row of a stage.

## Cause

`MemberTable::GetCell` scans the row from its start. The row's checksum and its input called it for each column.

## Fix

Both split the row once. The forecaster had a related mistake: it searched the used columns by index, although they are sorted by name.

## Cost

None. The case's 20 rows take under a second.
