# Fortran checkpoint keeps first element

Class: wrong answer. Found by: a trial (core).
Test: `tests/cases/bugs/checkpoints/fortran_checkpoint_keeps_first_element.sh`.

## Symptom

A Fortran unit keeps its state in an integer array, the day and three storages, and calls mc_save_checkpoint(state,
MPI_INTEGER) and mc_load_checkpoint(state, MPI_INTEGER), as it calls mc_describe_field(name, record, array,
MPI_INTEGER). Its worker is killed once.

Expected: the total is 600, as without the kill, or the calls return an error.

Observed: both calls return MC_SUCCESS, the continued attempt has the day but empty storages, and a smaller total is
saved with status 0.

## Cause

The wrappers in bindings/fortran/metacomm.f90 accept an array of any rank, and pass only c_loc(state), so one element is
stored. They know sizeof(state), and do not compare it with the extent of `datatype`, as mc_describe_field does.

## Fix

For an array or a text whose elements are of `datatype`, the Fortran functions store and load all of it, through a
contiguous type.

## Cost

One derived type is created and freed in each such call.
