# External mask of geotiff is ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/external_mask_of_geotiff_is_ignored.sh`.

## Symptom

GDAL before 3.9 writes a GeoTIFF's mask to FILE.tif.msk by default, and so does rasterio's write_mask. The member is saved
without it, so the masked dry cell counts as a depth of -9999, with status 0. An internal mask fails the member.

## Cause

ReadOutputArray (src/table/output/array_reader.cc) looks for .aux.xml, .prj and .tfw files, but not for .msk.

## Fix

ApplyCompanionFiles gives masked cells the missing value, and fails the member if there is none.

## Cost

None.
