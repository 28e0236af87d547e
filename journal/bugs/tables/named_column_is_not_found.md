# Named column is not found

Class: other. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/named_column_is_not_found.sh`.

## Symptom

Promise: docs/table-outputs.md, `column` is a name in the header, and lines that start with # are ignored.

Expected: the column is read, or the message names the cause and the key to add.

Observed: a column that is named after the gauge 07152000 fails with "has 3 cells on line 1; expected 7152000". Below
120 comment lines, the column Q fails with "has no column 'Q'".

## Cause

ListTextLayouts in src/table/output/text/text_cells.cc takes any digits for an index, without looking at the header.
DetectLayout counts comments toward its limit of 100 lines. Confirmed by the control.

## Fix

Comments do not count toward the 100 lines. A number with a leading zero, or of four digits and beyond the header's
width, is looked up as a name.

## Cost

None measured.
