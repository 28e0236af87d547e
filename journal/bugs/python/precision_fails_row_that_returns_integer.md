# Precision fails row that returns integer

Class: other. Found by: an independent tester.
Test: `tests/cases/bugs/python/precision_fails_row_that_returns_integer.sh`.

## Symptom

A function of metacomm.map returns max(0, depth), which is the integer 0 for a dry member. Without `precision` all rows are
saved as floats. With precision={"depth": 0.001}, every dry row fails with "needs the type float or double", so the results
that remain are the wet ones.

## Cause

AnnotateFields (src/bindings/python/schema.cc) puts the precision on the int64 of that result, which Type refuses.

## Fix

A field with a precision has floats in every result (widen_rounded_fields).

## Cost

None.
