# Declared shape hides lost start of output

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/declared_shape_hides_lost_start_of_output.sh`.

## Symptom

A model writes records by position. After a checkpoint, the file has its declared shape, and zeros for the first days.

## Cause

An output with a shape was exempt, since a short one would fail.

## Fix

None is exempt.

## Cost

None.
