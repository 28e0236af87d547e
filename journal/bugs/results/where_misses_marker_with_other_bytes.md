# Where misses marker with other bytes

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/results/where_misses_marker_with_other_bytes.sh`.

## Symptom

`--where` and `--lowest` take a missing value for a number if its bytes differ from the marker's: Fortran's -0.000 with
missing=0, and -9999.9 with type=long_double,missing=-9999.9. `summarize` treats the same values as missing. Also, a long
double that the model printed as 0.1 does not satisfy `--where 'v>=0.1'`.

## Cause

ScanField (src/export/selection.cc) compares the marker's bytes, and ParseElement and ParseIntegerOrDouble read the marker
and the operand as a double for every type.

## Fix

IsMissingValue (src/datatype/missing_value.h) compares floats by value, at a marker's precision. A value that no double holds
is compared with the operand as a long double.

## Cost

None.
