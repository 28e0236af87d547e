# Stale fortran output under lock is saved

Class: wrong answer. Found by: a trial (fixes of observation).
Test: `tests/cases/bugs/files/stale_fortran_output_under_lock_is_saved.sh`.

## Symptom

Other form of stale_output_under_directory_lock_is_saved: with Fortran's default OPEN, status 0 and 6 of 30 results are
another member's.

## Cause

file_rules.cc RecordReadBack needs output.is_replaced; gfortran opens O_RDWR|O_CREAT without O_TRUNC (from reading the
code).

## Fix

Under a lock, a file that is written without being read first counts as replaced.

## Cost

None known.
