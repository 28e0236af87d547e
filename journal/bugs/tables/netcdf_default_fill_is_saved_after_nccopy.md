# Netcdf default fill is saved after nccopy

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/netcdf_default_fill_is_saved_after_nccopy.sh`.

## Symptom

Promise: a NetCDF array keeps its missing values.

Expected: an element with NetCDF's default fill value is missing, as ncdump and netCDF4-python show it, however the file
is stored.

Observed: after `nccopy -k nc4 -d 4`, which a wrapper uses to compress an output, the element is saved as 9.97e36, and
`summarize` counts it. The uncompressed file is read correctly. Any NetCDF-4 file written with NC_NOFILL is affected.

## Cause

NetcdfReader::DeclareMissingValues in src/table/output/formats/netcdf.cc uses the default fill value only if
nc_inq_var_fill reports that prefilling is on. Confirmed by the control.

## Fix

The type's default fill value is missing in every fill mode.

## Cost

None measured.
