# Skipped row is refused only after all rows

Class: false stop. Found by: an independent tester.
Test: `tests/cases/bugs/summaries/skipped_row_is_refused_only_after_all_rows.sh`.

## Symptom

A study computed every row, and only then refused a summary for a skipped one.

## Cause

Skipped rows were known only to the summary's writer.

## Fix

Conditions on the table's cells are evaluated before the start.

## Cost

One pass over those columns.
