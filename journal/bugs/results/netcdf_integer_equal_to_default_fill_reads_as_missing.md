# Netcdf integer equal to default fill reads as missing

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/results/netcdf_integer_equal_to_default_fill_reads_as_missing.sh`.

## Symptom

A uint16 output without a missing value has the saturated count 65535, and no member fails. In the NetCDF export, ncdump and
netCDF4 for Python read that cell as missing, because it is NetCDF's default fill value. So is -32767 of an int16. If any
member has failed, the export widens the type, and the value is right.

## Cause

NeedsWiderType (src/export/netcdf/netcdf_export.cc) requires padding or a unit without a result.

## Fix

A file's variable of 16 or 32 bits is widened whenever it has that value.

## Cost

A NetCDF export reads such a field twice, if it declares no missing value.
