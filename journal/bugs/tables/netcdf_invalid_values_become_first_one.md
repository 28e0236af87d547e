# Netcdf invalid values become first one

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/netcdf_invalid_values_become_first_one.sh`.

## Symptom

Promise: values outside the valid range are missing; exports have exact values.

Expected: the CSV export shows such a value as it was, or as a marker that cannot be taken for a result.

Observed: with valid_max = 100 and no _FillValue, the values 1, 150, 300 and 900 are exported as 1, 150, 150 and 150.
The marker 150 differs between members, is declared nowhere in the CSV, and looks like a flow.

## Cause

TypedArray::MarkInvalidValues in src/table/output/typed_array.cc makes the first invalid value the marker. Confirmed by
the control. Each such marker also adds a result type to the log.

## Fix

The marker is the type's default fill value, unless an element has that value as data.

## Cost

None measured.
