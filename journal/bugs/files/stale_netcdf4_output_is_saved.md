# Stale netcdf4 output is saved

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/stale_netcdf4_output_is_saved.sh`.

## Symptom

The units of one Python worker take turns with heads.nc. For every fourth, the model stops before it writes the file.
CONTROL=1 writes NetCDF 3, which takes no lock.

Expected: a RefusedError.

Observed: the previous units' heads, without a warning, as with release 0.3.0. Another instance of
files/stale_output_of_previous_unit_is_saved.

## Cause

HDF5 calls flock on each file that it opens, and FileRules::FinishForeignRead exempts all of locked_files_.

## Fix

A lock on the file itself exempts no reader if the writer has truncated the file and read it back.

## Cost

None known; not measured.
