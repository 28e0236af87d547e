# Initial restart file with timestamp needs three versions

Class: other. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/initial_restart_file_with_timestamp_needs_three_versions.sh`.

## Symptom

A model with a growing output writes its restart file, with a timestamp, whenever it starts. Attempts of two days never advance.

## Cause

Its first write decides nothing, so each attempt delayed its checkpoints for another verification.

## Fix

The attempt that caused this is undone, with the code named above (`checkpoints/checkpoint_lacks_row_of_growing_file`).

## Cost

The bugs that it had fixed are open again.
