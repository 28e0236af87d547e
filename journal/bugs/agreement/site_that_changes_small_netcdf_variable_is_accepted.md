# Site that changes small netcdf variable is accepted

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/site_that_changes_small_netcdf_variable_is_accepted.sh`.

## Symptom

One site has an outdated data file, which changes the NetCDF variable runoff, about 1e-5 kg m-2 s-1, tenfold. The
variable follows the floating-point parameter smoothly, but a decoded field always lacks sensitivity, so beside the
latitudes it passes for a residual.

Expected: status 2.

## Cause

A small variable counted as a residual even if it followed the inputs smoothly.

## Fix

Such a variable is no residual.

## Cost

None.
