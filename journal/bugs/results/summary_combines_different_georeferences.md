# Summary combines different georeferences

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/results/summary_combines_different_georeferences.sh`.

## Symptom

Promise: summarize refuses members with different coordinates unless --by-position is given.

Expected: grids in different places are refused.

Observed: two rotated GeoTIFF grids whose origins are 5 km apart, and two grids in different UTM zones, are averaged
cell by cell, with exit status 0.

## Cause

DescribeElements in src/export/netcdf/result_survey.cc compares the units, shape and dimension names, but not the
attributes GeoTransform and crs. Confirmed by the control.

## Fix

`crs` and `GeoTransform` are part of what the members must agree on, and the summary has them.

## Cost

None.
