# Table with left aligned gauge number is refused

Class: other. Found by: a trial (last repairs).
Test: `tests/cases/bugs/tables/table_with_left_aligned_gauge_number_is_refused.sh`.

## Symptom

As tables/table_with_two_label_columns_is_refused, with "%-10s %-8s %8s %8s" for a date, a USGS gauge number and two
values. No name or value has a space. Only a label that starts with a letter may be left-aligned after the first column,
so the member fails with "names and values with spaces". So does one with a date in the second column.

Expected: the flow 12.5.

## Cause

After the first column, only names may be left-aligned beside right-aligned numbers.

## Fix

The message names `delimiter=space`, which reads the table. Allowing any left-aligned value was tried, and saved the rain for
the stage (../tables/one_aligned_row_selects_other_column.md).

## Cost

None.
