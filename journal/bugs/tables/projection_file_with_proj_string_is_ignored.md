# Projection file with proj string is ignored

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/projection_file_with_proj_string_is_ignored.sh`.

## Symptom

The .prj file beside a grid has a PROJ string or "EPSG:26914". The member is saved without a reference system and without a
message, so its exported map has none.

## Cause

AddCompanionGeoreference (src/table/output/array_reader.cc) refuses only ArcInfo's form, and ignores all others.

## Fix

An EPSG code is read. Any other text that starts like a reference system fails the member, and names crs=, which
--output-column now takes too.

## Cost

None.
