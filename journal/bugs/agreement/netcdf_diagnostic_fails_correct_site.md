# Netcdf diagnostic fails correct site

Class: other. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/netcdf_diagnostic_fails_correct_site.sh`.

## Symptom

Each site has its own site.cfg with a thread count. The runoff is identical, but the NetCDF file also has the diagnostic
load_imbalance, which depends on the thread count and on no parameter. The site differs only in data, so the diagnostic
fails it. Only result_tolerance, which applies to the real results too, lets the job continue.

Expected: status 0, as before NetCDF files were decoded.

## Cause

If sites differed in data files, any variable that differed failed the site.

## Fix

A variable that the scaling of the inputs leaves unchanged, while it changes another field, gives a warning.

## Cost

A difference in a static variable alone, such as the terrain, does not fail a site.
