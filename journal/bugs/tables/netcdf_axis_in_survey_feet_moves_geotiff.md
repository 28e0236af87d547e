# Netcdf axis in survey feet moves geotiff

Class: wrong answer. Found by: a tester (outside systems).
Test: `tests/cases/bugs/tables/netcdf_axis_in_survey_feet_moves_geotiff.sh`.

## Symptom

A grid with axes in `US_survey_feet` is exported thousands of kilometres away.

## Cause

Every unit but five spellings counted as metres.

## Fix

`ParseLinearUnit` takes the names and plurals of UDUNITS. With an unknown unit, the grid has no reference system.

## Cost

None.
