# Netcdf file hides truncated text output

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/netcdf_file_hides_truncated_text_output.sh`.

## Symptom

One site has an outdated data file, so its hydrograph.txt has 15 of 30 days. Members also save a NetCDF file, which is
equal at both sites. Its decoded variables now count as numeric outputs, so the hydrograph passes for a listing that
cannot be aligned, and only warns.

Expected: status 2, as before NetCDF files were decoded.

## Cause

Beside a numeric field, a text of another length counts as a listing. A NetCDF variable counted as such a field.

## Fix

A file's variables change no verdict on another field.

## Cost

None.
