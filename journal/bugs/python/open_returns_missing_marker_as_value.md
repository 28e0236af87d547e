# Open returns missing marker as value

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/open_returns_missing_marker_as_value.sh`.

## Symptom

An output is declared with missing=-9999. metacomm.open gives NaN for it, but only for a double and with NumPy. It gives
-9999 as a value for type=long_double, and for any type in a Python without NumPy, which the wheel needs only for arrays.

## Cause

Field._decode_parts and Field._read_without_numpy (python/metacomm/results.py) do not apply the fill value.

## Fix

The exact text of a missing wide float is `nan`, also in a NetCDF export. The path without NumPy applies the fill value.

## Cost

None.
