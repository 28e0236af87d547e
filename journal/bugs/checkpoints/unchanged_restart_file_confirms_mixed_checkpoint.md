# Unchanged restart file confirms mixed checkpoint

Class: wrong answer. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/unchanged_restart_file_confirms_mixed_checkpoint.sh`.

## Symptom

A member continues from a mixed pair of restart files, and loses a day's melt, with status 0.

## Cause

`CheckpointVerifier` took a write with the restored contents for no write, so the older file seemed to come first.

## Fix

The attempt that caused this is undone, with the code named above (`checkpoints/checkpoint_lacks_row_of_growing_file`).

## Cost

The bugs that it had fixed are open again.
