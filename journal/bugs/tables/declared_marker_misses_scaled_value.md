# Declared marker misses scaled value

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/tables/declared_marker_misses_scaled_value.sh`.

## Symptom

A packed grid has the scale 0.1, and marks dry cells with -9999 without declaring that. The manual says that `missing` is the
marker "after any scale and offset", so the output has missing=-999.9. The product is -999.9000000000001, which does not
equal it. The dry cell is saved as data, and the mean depth is -499.2, with status 0 and no message.

## Cause

ReadOutputArray (src/table/output/array_reader.cc) compares the marker's bytes with the rounded products of UnpackValues.

## Fix

UnpackValues takes a product for the declared marker if it differs only by rounding, and by at most a quarter of the scale.

## Cost

None.
