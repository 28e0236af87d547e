# Unknown pixel type is read as unsigned

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/unknown_pixel_type_is_read_as_unsigned.sh`.

## Symptom

The .hdr file of a .bil or .flt grid has "PIXELTYPE FLOAT32" or "FLOATINGPOINT", which GDAL reads as floats. The member saves
the bits as unsigned integers: 1069547520 for a depth of 1.5, with status 0.

## Cause

MakeBinaryGrid (src/table/output/formats/esri_grid.cc) takes every word but "float" and "signedint" for unsigned.

## Fix

The word must start with FLOAT, SIGNED or UNSIGNED. Any other fails the member.

## Cost

None.
