# Units relabel data array

Class: wrong answer. Found by: an independent tester.
Test: `test_units_do_not_relabel_a_data_array` in `tests/python/test_python_fields.py`.

## Symptom

With units={"d": "m"}, a DataArray in feet is saved as metres.

## Cause

AnnotateFields let the option replace the result's own units.

## Fix

The unit fails, and names both.

## Cost

Two spellings of one unit fail too.
