# Slow start needs three restart files

Class: other. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/slow_start_needs_three_restart_files.sh`.

## Symptom

A continued attempt with a slow start writes two restart files, and stores neither.

## Cause

`IsOutdatedAfterRepeatedWrites` took two writes after a long pause for one version, without any earlier such writes.

## Fix

The attempt that caused this is undone, with the code named above (`checkpoints/checkpoint_lacks_row_of_growing_file`).

## Cost

The bugs that it had fixed are open again.
