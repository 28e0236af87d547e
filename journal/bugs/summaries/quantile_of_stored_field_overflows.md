# Quantile of stored field overflows

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/quantile_of_stored_field_overflows.sh`.

## Symptom

The median of the lowest double was -inf.

## Cause

Its quotient by the resolution overflowed.

## Fix

Such a value is refused, with the `missing=` to declare.

## Cost

None.
