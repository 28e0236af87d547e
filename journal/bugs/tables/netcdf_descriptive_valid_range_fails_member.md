# Netcdf descriptive valid range fails member

Class: other. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/netcdf_descriptive_valid_range_fails_member.sh`.

## Symptom

A model's NetCDF variable has a descriptive attribute such as valid_range = "[0, 100]". All values are in that range.
CONTROL=1 has the same text in the attribute `comment`.

Expected: the values, as 0.3.0, netCDF4 and xarray give them.

Observed: every member fails with "has a NetCDF attribute valid_range that is not two numbers". No key overrides it.

## Cause

Variable::ParseDoubles in netcdf.cc refuses text in the valid_* attributes as it does in scale_factor.

## Fix

A `valid_*` attribute that is not numbers sets no bound, as in netCDF4.

## Cost

None measured.
