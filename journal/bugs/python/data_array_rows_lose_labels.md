# Data array rows lose labels

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/data_array_rows_lose_labels.sh`.

## Symptom

A table's column is a DataArray of members by gauges. The function weights its row with a DataArray of areas that has
the same gauges in another order.

Expected: the values of a serial loop over the DataArray, or a refusal.

Observed: no error, but each row arrives as a plain array, so gauges are paired by position. Pool.map over a DataArray
does the same.

## Cause

pack_column in python/metacomm/_columns.py converts any numeric value with __array__ to a plain array, without looking
at its type or at the labels of its further dimensions.

## Fix

Only an array-like whose rows have no labels, masks or units is packed as one array. DataArrays with different labels
are not stacked by position.

## Cost

To resume a run of 0.3.0 with a DataArray of several dimensions as a column, pass its `values`.
