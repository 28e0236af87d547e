# Floating point traps kill master

Class: crash or hang. Found by: a trial (core).
Test: `tests/cases/bugs/api/floating_point_traps_kill_master.sh`.

## Symptom

A model traps floating-point exceptions, as gfortran -ffpe-trap=invalid,zero,overflow does. Its own code raises none.
The input of a unit is a variable-length array of storms, which is empty for every third unit. There is no fault.

Expected: all 30 units are saved, with status 0.

Observed: every master dies of SIGFPE inside the library; status 3 with no result, and each resume does the same. So
does a NaN (a missing value) in one input. A parameter that is 0 in a few inputs and positive in the others kills
masters now and then.

## Cause

The library computes in the program's floating-point environment, which its threads inherit. ComputeMean and ReadScalar
(ensemble/master/prediction/input_features.cc) evaluate 0 / 0 and NaN < 1e30, and DurationRegression::ListTerms
evaluates log(0). Only RoundToPrecision holds exceptions.

## Fix

`mc_run_ensemble` disables the program's traps before it starts a thread, and enables them only around callbacks and at
its return.

## Cost

Two changes of the floating-point control registers per callback, only in a program that has traps.
