# Geotiff projection is labelled geographic

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/geotiff_projection_is_labelled_geographic.sh`.

## Symptom

Promise: a GeoTIFF keeps its coordinates, and `crs` has its EPSG code.

Expected: a grid in metres is exported with its own reference system, or with none.

Observed: a Web Mercator grid in the form for ArcGIS, and a Mollweide grid, are exported with crs = "EPSG:4326", so
their metres are labelled as degrees.

## Cause

GeotiffReader::AddGeoreference in src/table/output/formats/geotiff.cc falls back to the geographic key without reading
GTModelTypeGeoKey. In these files that key names only the base of the projection. Confirmed by the control.

## Fix

The geographic key is used only for a geographic model. Otherwise `crs` is the projected code, ESRI's WKT, or absent.

## Cost

None measured.
