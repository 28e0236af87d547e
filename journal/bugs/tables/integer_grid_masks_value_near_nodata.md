# Integer grid masks value near nodata

Class: wrong answer. Found by: a trial (fixes of parsers).
Test: `ArrayReaderTest.EsriGridFollowsItsHeader` in `src/table/output/array_reader_test.cc`.

## Symptom

An ESRI grid with `NODATA_value 99999999` loses a cell of 100000000.

## Cause

UnifyMissingValues allows for a float's rounding in every grid.

## Fix

If the marker and all cells are 32-bit integers, only equal cells are missing.

## Cost

None measured.
