# Stale fortran output under lock is saved

Class: wrong answer. Found by: tester, member files.
Test: `tests/cases/bugs/observation/stale_fortran_output_under_lock_is_saved.sh`.

## Symptom

Members take turns in one directory under flock. The Fortran model opens out.txt with the default status, and stops
early with status 0 for every fifth member.

Expected: no member is saved with another's value, or the job has a nonzero status.

Observed: Other form of stale_output_under_directory_lock_is_saved: with Fortran's default OPEN, status 0 and 6 of 30
results are another member's.

## Cause

file_rules.cc RecordReadBack needs output.is_replaced; gfortran opens O_RDWR|O_CREAT without O_TRUNC (from reading the
code).

## Fix

Open.

## Cost

Unknown.
