# Truncated fortran record in other byte order

Class: wrong answer (K28). Found by: work on the code (formats).
Test: `TruncatedFileIsNeverRawNumbers` in `src/table/output/array_reader_test.cc`.

## Symptom

A Fortran file of floats that was written with `CONVERT=`, and ends within its first record, was saved as raw numbers.

## Cause

`IsTruncatedFortranFile` read the first marker only in the executable's byte order.

## Fix

It reads both. In the other order, the values must also be implausible as raw numbers, so that the single float 2.0 is
still read. A truncated first record of integers equals a valid raw file, so no reader can refuse it without `format` or
`shape`.

Two values passed that test by chance, so it needs 64 (tables/raw_floats_with_tiny_value_are_refused).

## Cost

None.
