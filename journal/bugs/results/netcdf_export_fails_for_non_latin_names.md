# Netcdf export fails for non latin names

Class: other. Found by: a trial (file formats).
Test: `tests/cases/bugs/results/netcdf_export_fails_for_non_latin_names.sh`.

## Symptom

Promise: names that collide are exported without loss.

Expected: a table with 30 Chinese column names of three characters is exported to NetCDF.

Observed: the export ends with "NC_MAX_NAME exceeded", and no option avoids it. With fewer columns it has names such as
parameter_parameter_parameter_v__________.

## Cause

MakeCfName maps all names of equal size to the same underscores, and NameAllocator::AllocateName in
src/export/unit_blocks.cc prepends its prefix once more for each collision. Confirmed by the control.

## Fix

A name that collides again gets a number, not another prefix.

## Cost

The third and later colliding names change.
