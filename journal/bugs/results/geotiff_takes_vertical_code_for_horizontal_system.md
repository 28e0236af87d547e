# Geotiff takes vertical code for horizontal system

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/results/geotiff_takes_vertical_code_for_horizontal_system.sh`.

## Symptom

A grid's .prj file has ESRI's compound form with codes:
PROJCS[...,AUTHORITY["EPSG",26914]],VERTCS[...,AUTHORITY["EPSG",5703]]. The exported GeoTIFF declares the vertical datum 5703
as its projected system, so GDAL cannot place the map. There is no warning.

## Cause

FindGeotiffCodes (src/export/geotiff/geotiff_file.cc) takes the last code of a text that starts with PROJCS.

## Fix

FindEpsgCodes reads the own code of each outermost element of the WKT.

## Cost

None.
