# Text column is rewritten in fixed field

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/text_column_is_rewritten_in_fixed_field.sh`.

## Symptom

Promise: --text-column passes a column on as written.

Expected: the codes 7, 1E2 and 2.5 of a declared text column reach the model and the export unchanged.

Observed: with {code:8} or a PEST field, the model gets 7.0 and 1.0E2. After {code:8}, a plain {code} and the export
have 7.0 too. --round-to-field rounds the identifiers 1234.56789 and 1234.56788 to the same text.

## Cause

FitCellsToFields in src/table/input/parser/parameter_table.cc and FixedField::FormatCell classify each cell, and never
consult MemberTable::IsTextColumn. Confirmed by the control.

## Fix

Text columns are neither rounded nor given a point. A cell that a fixed field would still rewrite is refused before the
run.

## Cost

Such a column needs a placeholder without a width, or `:integer`.
