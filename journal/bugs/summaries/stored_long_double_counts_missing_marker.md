# Stored long double counts missing marker

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/summaries/stored_long_double_counts_missing_marker.sh`.

## Symptom

A text output has type=long_double,missing=-9999.9,store=site. `summarize --missing-as omit` counts the marker as a value:
the mean of 3 and a missing value is -4998.45, with status 0. Without store=site it is 3.

## Cause

ParseElement (src/table/output/typed_array.cc) reads the marker as a double, so it differs from the cell, which is read as a
long double. The master compares both after rounding to double, and FoldArray::ConvertElements before it.

## Fix

The fold uses IsMissingValue (src/datatype/missing_value.h). The saved markers stay as they are, so earlier results gain too.

## Cost

None.
