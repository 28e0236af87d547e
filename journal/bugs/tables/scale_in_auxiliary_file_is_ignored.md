# Scale in auxiliary file is ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/scale_in_auxiliary_file_is_ignored.sh`.

## Symptom

GDAL keeps the scale of a packed grid in a .aux.xml file if the format has no tag for it: a GeoTIFF with PROFILE=GeoTIFF, or
a .bil file. Depths of 1.5 m and 2.5 m are saved as 150 and 250, with status 0.

## Cause

RefuseAuxiliaryFile (src/table/output/array_reader.cc) looks for neither Scale nor Offset, and is called only for TIFF.

## Fix

ApplyCompanionFiles unpacks every GeoTIFF file and ESRI grid, with the scale and offset of the .aux.xml file if it has them.

## Cost

None.
