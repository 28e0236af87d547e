# Netcdf file named balance is not compared

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/netcdf_file_named_balance_is_not_compared.sh`.

## Symptom

One site has an outdated data file, which changes the variable runoff of water_balance.nc tenfold. The file's name is
part of each field's path, so every variable has a residual's name, and only warns, although it follows the floating-
point parameter smoothly.

Expected: status 2.

## Cause

The file's name made each of its variables a residual.

## Fix

A variable that follows the inputs smoothly is no residual.

## Cost

None.
