# Fortran checkpoint keeps first column

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/checkpoints/fortran_checkpoint_keeps_first_column.sh`.

## Symptom

A checkpoint of `state(2, 4)` with the datatype of one column has only the first column, without an error.

## Cause

`create_state_type` covered the whole array only if the datatype had the extent of one element.

## Fix

It covers every array whose size is a multiple of the datatype's extent.

## Cost

None.
