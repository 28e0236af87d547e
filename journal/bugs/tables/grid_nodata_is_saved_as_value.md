# Grid nodata is saved as value

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/grid_nodata_is_saved_as_value.sh`.

## Symptom

Promise: GeoTIFF and ESRI ASCII grids keep their missing value.

Expected: a cell that GDAL takes for missing is not counted by `summarize`, or the member fails.

Observed: it is counted as data, with exit status 0, if the marker is printed with other digits than the cell has:
-3.402823e+38 for the lowest float of a GeoTIFF, -9999.000000 for an int16 GeoTIFF, -9999.000 for an ESRI grid with
type=int32. The mean of that cell is then -3.4e38 or -9999.

## Cause

GeotiffReader::ReadImage and ReadEsriAsciiGrid ignore a marker that ParseElement cannot parse, and for integers it
accepts only the suffix ".0". Only the ESRI reader calls UnifyMissingValues. Confirmed by the control.

## Fix

Both grid readers share one marker parser, which converts an exact real to an integer and fails for other text, and one
comparison, which allows for a float's rounding.

## Cost

In a grid of doubles, a cell within a float's rounding of the marker is missing.
