# World file and control points are ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/test_companion_files.py`.

## Symptom

A TIFF file with a .wld or .tifw file, or with ground control points, is saved without a position or a message.

## Cause

Only .tfw files, and only one tie point, were read.

## Fix

ApplyCompanionFiles tries GDAL's extensions. Control points fail the member, unless coordinates=no is declared.

## Cost

None.
