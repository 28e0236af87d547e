# Label with comma multiplies column

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/label_with_comma_multiplies_column.sh`.

## Symptom

Promise: ambiguous text is refused; other cells reach the model as written.

Expected: a column with three decimals, such as 1.234, keeps its values whatever an unused column has, or is refused.

Observed: a label such as "12,7" (row and column of a grid cell) in another column makes the comma the decimal mark of
the whole file. 1.234 is saved as 1234, with exit status 0. Only a member with a value below 1 fails. In a tab-separated
table, an unused list "1,2" turns the parameter 1.250 into 1250.

## Cause

FindDecimalMark in src/table/output/text/text_cells.cc and TableParser::ChooseDecimalMark take their evidence from
columns that are not used, the former even from quoted cells of a comma-separated file. Confirmed by the control.

## Fix

The column's own cells decide. Another column makes a mark a thousands separator only if the delimiter shows the same
convention.

## Cost

Other such files need `decimal` or `--decimal-mark`.
