# Unchanged restart file reverses write order

Class: wrong answer. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/unchanged_restart_file_reverses_write_order.sh`.

## Symptom

A correct checkpoint is refuted, and after a second interruption a day's rain counts twice, with status 0.

## Cause

`CheckpointVerifier` took the older file's write with equal contents for a skipped one.

## Fix

The attempt that caused this is undone, with the code named above (`checkpoints/checkpoint_lacks_row_of_growing_file`).

## Cost

The bugs that it had fixed are open again.
