# Where keeps missing values

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/results/where_keeps_missing_values.sh`.

## Symptom

A scalar output declares missing=-9999, and the CSV export shows -9999 for two members. The user leaves those out with
--where 'peak!=-9999', and lists them with --where 'peak=-9999'.

Expected: no exported row contradicts its condition: 3 and 2 rows, or a refusal.

Observed: status 0; 'peak!=-9999' exports all 5 rows, two of them with -9999, and 'peak=-9999' exports none.

## Cause

ScanField in export/selection.cc turns the marker into NaN, and Condition::Accepts takes an unordered comparison for
"not equal". So every `!=` selects the missing values, and no `=` does.

## Fix

`=` and `!=` compare a missing value by its marker. It still has no order.

## Cost

None.
