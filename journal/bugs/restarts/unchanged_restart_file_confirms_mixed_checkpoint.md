# Unchanged restart file confirms mixed checkpoint

Class: wrong answer. Found by: tester, checkpoints.
Test: `tests/cases/bugs/restarts/unchanged_restart_file_confirms_mixed_checkpoint.sh`.

## Symptom

A member continues from a mixed pair of restart files, and loses a day's melt, with status 0.

## Cause

`CheckpointVerifier` took a write with the restored contents for no write, so the older file seemed to come first.

## Fix

Such a write confirms and proves nothing, in either file.

## Cost

See `repeated_initial_write_stops_checkpoints`.
