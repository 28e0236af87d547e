# Series attribute named scale factor multiplies values

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/series_attribute_named_scale_factor_multiplies_values.sh`.

## Symptom

A Series with attrs["scale_factor"] was saved times that number. No release had this.

## Cause

The decoding of a DataArray's attributes also covered those of pandas.

## Fix

get_attributes keeps only the descriptions of a Series.

## Cost

None.
