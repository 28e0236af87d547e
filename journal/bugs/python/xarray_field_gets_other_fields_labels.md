# Xarray field gets other fields labels

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/xarray_field_gets_other_fields_labels.sh`.

## Symptom

A function returns two DataArrays by time and station. `flow` is at the stations named A and B, and `stage` at B and C.
Both have the names in the coordinate `name`. The user reads dataset["stage"]["name"] from to_xarray() or from the
NetCDF export.

Expected: B and C, or no coordinate `name` on `stage`.

Observed: A and B, without a warning, so the stage of C is read as that of B. Its own labels are in `coordinate_name`,
and each field has both sets. NetCDF outputs of a table run take the same path.

## Cause

DimensionPlanner::FindSharedDimension (export/netcdf/netcdf_dimensions.cc) lets two fields share a dimension if its
name, length and own coordinate agree. It ignores the other coordinates along that dimension, and xarray attaches every
coordinate of a dimension to all of its variables.

## Fix

Two fields share a dimension only if their auxiliary coordinates of the same name agree.

## Cost

The dimension of the second field gets the name of that field as a prefix.
