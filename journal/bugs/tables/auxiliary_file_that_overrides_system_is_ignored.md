# Auxiliary file that overrides system is ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/auxiliary_file_that_overrides_system_is_ignored.sh`.

## Symptom

A wrapper corrects the reference system of its model's GeoTIFF with `gdal_edit.py -ro -a_srs`. That writes a .aux.xml file,
which GDAL and QGIS prefer to the TIFF's own keys. The member is saved with the old system, and the exported map lies 540 km
west of the member's file. There is no warning.

## Cause

RefuseAuxiliaryFile (src/table/output/array_reader.cc) looks for SRS and GeoTransform only if the TIFF has none.

## Fix

ApplyCompanionFiles reads the system and the position of the .aux.xml file, with GDAL's precedence.

## Cost

None.
