# Label is expanded as repeat count

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/label_is_expanded_as_repeat_count.sh`.

## Symptom

Promise: a column of a text output is read correctly, or the member fails with the key to add.

Expected: a label such as 2*CO2 is one cell of a CSV file, quoted or not.

Observed: it becomes two cells, as Fortran's 2*0.5 does. column=volume fails with the advice to select the column by
number. column=3 then saves the second column, with exit status 0.

## Cause

CellReader::AppendCell in src/table/output/text/text_cells.cc expands a repeat count before any text, also in a quoted
cell. Confirmed by the control.

## Fix

A repeat count needs a number after it, and a quoted cell is never expanded or split.

## Cost

None measured.
