# Netcdf text scale factor is ignored

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/netcdf_text_scale_factor_is_ignored.sh`.

## Symptom

Promise: a NetCDF variable is read with its scale and offset applied.

Expected: with scale_factor = "0.005", stored as text, the values are unpacked or the member fails.

Observed: the packed integers 200 and 400 are saved as the values, with exit status 0, and the attribute is not kept. A
missing_value that is stored as text is applied.

## Cause

Variable::ReadDoubles in src/table/output/formats/netcdf.cc returns nothing for a text attribute, which ReadArray takes
for an absent one. add_offset and the valid range use it too. Confirmed by the control.

## Fix

Numeric attributes that are stored as text are parsed. Other text, or a wrong number of values, fails the member.

## Cost

None measured.
