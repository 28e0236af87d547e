# Initial restart file is stored with first row

Class: wrong answer. Found by: tester, checkpoints.
Test: `tests/cases/bugs/restarts/initial_restart_file_is_stored_with_first_row.sh`.

## Symptom

A model writes a restart file at its start. An interruption on its second day repeats the first day's row, with status 0.

## Cause

The set of the initial restart file and the first row is stored before any period is known, and the next one is ambiguous.

## Fix

Once the next restart file follows that row after a short pause, the stored set is withdrawn. An interruption within that
one pause can still continue it.

## Cost

Such a member has no checkpoint until its second version is complete.
