# Netcdf diagnostic fails site with integer parameters

Class: other. Found by: a trial (last repairs).
Test: `tests/cases/bugs/agreement/netcdf_diagnostic_fails_site_with_integer_parameters.sh`.

## Symptom

As agreement/netcdf_diagnostic_fails_correct_site, but the table has only whole numbers, such as member numbers or
seeds. No input can be scaled, so has_any_effect is false, and the diagnostic load_imbalance fails a site whose runoff
is identical.

Expected: status 0, as before NetCDF files were decoded.

## Cause

Without an input that can be scaled, nothing tells a diagnostic from a result.

## Fix

A file in `site_files` counts as part of the build, and a diagnostic does not fail another build
(../../data-files-are-inputs.md).

Why 0.4.0 left it open: the alternative is to accept a site whose results differ.

## Cost

None.
