# Bare exponent fails with column and shape

Class: other. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/bare_exponent_fails_with_column_and_shape.sh`.

## Symptom

A Fortran model writes a receding flow with G12.4, which gives 0.3500-101 below 1e-99. The user declares the column by
number, and the whole shape. CONTROL=1 has the exponent's letter.

Expected: the values, as in 0.3.0. As two numbers, the cell would make its row longer than the others.

Observed: the member fails with "declare shape or widths", although the shape is declared.

## Cause

CellReader::IsBareExponent in text_cells.cc now ignores the shape if a column is selected.

## Fix

With a column and a whole shape, any row without such a cell gives the width of all rows, and so verifies the exponent.

## Cost

A file with such a cell in every row needs `widths`.
