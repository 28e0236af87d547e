# Zero padded number gets no decimal point

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/zero_padded_number_gets_no_decimal_point.sh`.

## Symptom

Promise: a number in a PEST field gets a decimal point, because Fortran would scale it otherwise.

Expected: in a column with 05, 10 and 15, the model reads 5, 10 and 15, or the table is refused.

Observed: 10 and 15 get a decimal point, and 05 does not. A model that reads G15.6 gets 0.000005, with exit status 0.

## Cause

ClassifyCell in src/table/input/number_text.cc takes each integer with a leading zero for an identifier, also in a
numeric column and a field for reals. Confirmed by the control.

## Fix

A zero-padded integer in a column of numbers is refused if its field is a real one.

## Cost

Zero-padded identifiers in a PEST field need `--text-column` or `:integer`.
