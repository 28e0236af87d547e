# Geotiff takes degrees for projected coordinates

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/results/geotiff_takes_degrees_for_projected_coordinates.sh`.

## Symptom

A NetCDF grid in UTM has longitudes and latitudes as auxiliary coordinates, and axes named "east" and "north" without a
standard name. The GeoTIFF export takes the degrees for metres of the UTM zone: the map of Oklahoma has cells of 1 mm, and
lies on the equator in the Pacific. There is no warning.

## Cause

ReadGeoreference (src/export/georeference.cc) fits a transform to the first x and y that ClassifyMapAxis recognizes, without
comparing their kind or units with the reference system.

## Fix

ReadGeoreference takes only coordinates that can belong to the reference system. `east` and `north` are names of axes.

## Cost

None.
