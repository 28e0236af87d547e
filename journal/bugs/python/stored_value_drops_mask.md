# Stored value drops mask

Class: wrong answer. Found by: a tester (clients).
Test: `tests/cases/bugs/python/stored_value_drops_mask.sh`.

## Symptom

`numpy.mean` of a Pool's stored field counts the fill values of its masked cells.

## Cause

`StoredValue.__array__` dropped the mask.

## Fix

It shares `convert_to_array` with the fields of `Results`: a masked float is NaN, and a masked integer raises an error.

## Cost

None.
