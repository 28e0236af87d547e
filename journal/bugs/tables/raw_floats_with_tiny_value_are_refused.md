# Raw floats with tiny value are refused

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/tables/raw_floats_with_tiny_value_are_refused.sh`.

## Symptom

A Fortran model writes two bare floats: an RMSE between 2 and 8, and a likelihood below 1e-30.

Expected: all 30 members are saved.

Observed: A complete raw output of two floats (RMSE, likelihood below 1e-30) fails for about 5% of members, by their
values: 'ends within a Fortran record'.

## Cause

fortran_records.cc IsTruncatedFortranFile: the swapped first value passes as a marker (911d6bd5).

## Fix

The other byte order needs 64 nonzero values of ordinary magnitude.

## Cost

A shorter remainder of a record in that order is read as raw numbers, as before.
