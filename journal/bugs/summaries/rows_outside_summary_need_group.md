# Rows outside a summary need a group

Class: false refusal (regression). Found by: a tester of the studies' fixes.
Test: `tests/test_summary_groups.py`.

## Symptom

A study was refused for empty `maximum_by` cells in rows that the summary's `where` leaves out.

## Cause

The check before the start covered the whole table.

## Fix

It covers the rows that the table's conditions leave in the summary. So does the comparison of a group's weights.

## Cost

None. A row that only a condition on a field would leave out still needs its cell.
