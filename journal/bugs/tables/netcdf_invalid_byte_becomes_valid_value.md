# Netcdf invalid byte becomes valid value

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/netcdf_invalid_byte_becomes_valid_value.sh`.

## Symptom

A model writes classes 1 to 255 as a NetCDF ubyte with valid_min = 1. One member has an invalid 0, another has 255.
CONTROL=1 has 254 in place of 255.

Expected: export and summarize work, and only the 0 is missing, as in 0.3.0.

Observed: the 0 is saved as 255, a valid class, which the CSV export shows for both members. The NetCDF export and
summarize fail with "has the value 255 in v, which is the missing value of other units".

## Cause

TypedArray::MarkInvalidValues chooses the default fill value even if it is inside the valid range.

## Fix

If the default fill value of an integer type is within the valid range, the marker is the type's limit outside it.

## Cost

None measured.
