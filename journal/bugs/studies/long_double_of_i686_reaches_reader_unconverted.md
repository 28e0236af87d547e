# Long double of i686 reaches reader unconverted

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/long_double_of_i686_reaches_reader_unconverted.sh`.

## Symptom

An x86-64 reader got 12-byte `long double` values unconverted.

## Cause

The padding of x87 values was not part of the comparison.

## Fix

The kept file records a 32-bit producer, and strides are compared.

## Cost

Files that 0.5.0 kept have no such record, and count as 16-byte values.
