# Appended real rewrites saved rows

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/appended_real_rewrites_saved_rows.sh`.

## Symptom

A template has the fixed field {depth:8}, and the table's depths are 1, 2 and 3. After the run, the user adds a row with
2.5 at the end, changes nothing else, and repeats the command with --append.

Expected: status 0 with the three saved results kept, or a refusal that names the new cell and a way to add it.

Observed: status 2, "the 3 rows of its table differ from those of table.csv. Restore that", although they are the same.
The advised --accept-changes discards every saved result. A running job says "the row of unit 0 has other values".

## Cause

FitCellsToFields in table/input/parser/parameter_table.cc appends ".0" to every integer of a column that has any real,
so an added row rewrites the earlier ones before their checksum is compared.

## Fix

With the same command and templates, a stored integer does not get a decimal point because a real is appended.

## Cost

`run` holds the stored table in memory while it reads the new one.
