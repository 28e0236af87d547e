# Netcdf integer of failed unit looks like data

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/results/netcdf_integer_of_failed_unit_looks_like_data.sh`.

## Symptom

One of four members fails. The results have a uint8 field, in which one member has the value 255.

Expected: xarray reads the failed member's value as missing, so that the mean of the NetCDF export is 95.

Observed: it reads 255, and the mean is 135.

## Cause

DeclareMissingValue in export/netcdf/netcdf_export.cc declares nothing if a saved value equals the default fill value or
exceeds 2^53, and the variable keeps its type.

## Fix

If an integer variable needs a fill value and has NetCDF's default one as data, it is stored in the next wider type.

## Cost

One more pass over the results for each integer field of an export with failed units or padding.
