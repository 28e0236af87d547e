# Precision rounds large integer silently

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/python/precision_rounds_large_integer_silently.sh`.

## Symptom

An int64 above 2^53 in a field with a precision was saved as another number. No release had this.

## Cause

The widening to floats was unchecked for arrays.

## Fix

The encoder refuses an integer that has no exact float value.

## Cost

None.
