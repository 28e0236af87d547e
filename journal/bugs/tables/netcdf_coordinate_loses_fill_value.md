# Netcdf coordinate loses fill value

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/netcdf_coordinate_loses_fill_value.sh`.

## Symptom

Promise: a NetCDF array keeps its missing value and coordinates; they are exported without loss.

Expected: a missing element of a coordinate is missing in the export, and no element gets another's value.

Observed: the auxiliary coordinate elevation has _FillValue = -9999, and is exported without it, so -9999 is an
elevation. The longitudes 0, 90, 200 and 270 with a valid_range of -180 to 180 are exported as 0, 90, 200 and 200.

## Cause

NetcdfExporter::DefineVariable in src/export/netcdf/netcdf_export.cc omits _FillValue from every constant coordinate of
one dimension, also from auxiliary ones, which CF allows to have missing values. Confirmed.

## Fix

Only the coordinate of a dimension, for which CF allows none, omits `_FillValue`.

## Cost

None.
