# Netcdf coordinate hides difference of small result

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/netcdf_coordinate_hides_difference_of_small_result.sh`.

## Symptom

One site has an outdated data file, which changes the printed runoff, about 1e-5 kg m-2 s-1, tenfold. Members also save
a NetCDF file. Its latitudes now count as the result's largest number, so the printed result passes for a residual, and
only warns.

Expected: status 2, as before NetCDF files were decoded.

## Cause

A result counted as rounding noise beside the largest number of any field, which included a NetCDF file's latitudes.

## Fix

A file's variables change no verdict on another field.

## Cost

None.
