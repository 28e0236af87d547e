# Data array system in other spelling is lost

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/data_array_system_in_other_spelling_is_lost.sh`.

## Symptom

A function of metacomm.map returns a DataArray whose attribute crs is "epsg:26914" (as pyproj prints it), "+init=epsg:26914"
(as xarray.open_rasterio sets it) or 26914. The text is exported as if it were WKT, so GDAL finds no reference system in the
GeoTIFF or in the NetCDF file. metacomm gives no warning.

## Cause

annotate_labelled_array (python/metacomm/_fields.py) passes on str(crs) unchecked, and the exports take anything but
"EPSG:CODE" for WKT.

## Fix

GetCommonReferenceSystem translates the saved text for every export, so earlier results gain too. ParseReferenceSystem knows
the spellings of a code, and PROJ is asked for the rest. A GeoTIFF export refuses what remains.

## Cost

None.
