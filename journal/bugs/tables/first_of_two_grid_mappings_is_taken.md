# First of two grid mappings is taken

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/first_of_two_grid_mappings_is_taken.sh`.

## Symptom

A NetCDF grid has CF's extended attribute grid_mapping = "wgs84: lat lon utm: x y". The member is saved with WGS 84, and the
GeoTIFF export has the metres of x and y as degrees: longitude 600,000. There is no warning.

## Cause

FindGridMapping (src/table/output/formats/netcdf.cc) takes the first mapping, whichever coordinates it lists.

## Fix

FindGridMapping takes the mapping that lists the axes which an export uses.

## Cost

None.
