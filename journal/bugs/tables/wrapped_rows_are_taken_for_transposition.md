# Wrapped rows are taken for transposition

Class: other. Found by: a trial (fixes of parsers).
Test: `tests/cases/bugs/tables/wrapped_rows_are_taken_for_transposition.sh`.

## Symptom

A text output has the shape Nx6 with each row wrapped after 3 values, or Nx2x3 with one line for each time step.
CONTROL=1 has 4 time steps.

Expected: the values, as in 0.3.0, and as for every other N.

Observed: only the members with N = 3 fail, with "correct the shape". A 2x2x2 array with one line a layer fails too.

## Cause

RowLengthCheck::CheckWidth in text_reader.cc takes each file whose line count equals the last length for a
transposition, also with three dimensions or a variable length.

## Fix

Only a whole shape of two dimensions has a transposition.

## Cost

None measured.
