# Data array loses calendar and fill value

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/data_array_loses_calendar_and_fill_value.sh`.

## Symptom

A function of metacomm.map returns a DataArray as xarray reads it without decoding, and as rioxarray.open_rasterio does by
default. The units of its time axis are kept, but not its calendar "360_day", so the NetCDF export has other dates. Its
_FillValue is dropped too, so the mean of a depth of 2 and a dry cell is -4998.5. There is no warning. A table run keeps both
attributes of the same array.

## Cause

annotate_labelled_array (python/metacomm/_fields.py) keeps only units, long_name and standard_name.

## Fix

apply_attributes keeps the calendar, and apply_encoding applies the markers, the scale and the offset of an undecoded array.

## Cost

None.
