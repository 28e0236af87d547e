# Netcdf export to full disk crashes

Class: other. Found by: a tester (a real study).
Test: `tests/cases/bugs/results/netcdf_export_to_full_disk_crashes.sh`.

## Symptom

`export` reports the full disk, and then dies of SIGSEGV.

## Cause

HDF5's exit handler closes the file whose close has failed.

## Fix

The export disables that handler. It closes its files itself.

## Cost

None.
