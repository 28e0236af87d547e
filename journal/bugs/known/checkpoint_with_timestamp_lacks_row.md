# Checkpoint with timestamp lacks row

Class: wrong answer. Found by: developer, sites.
Test: `tests/cases/bugs/known/checkpoint_with_timestamp_lacks_row.sh`.

## Symptom

A model writes its restart file, computes for most of a cycle, and then appends to its output. The restart file has a
timestamp. A member that is interrupted in between loses a row, with status 0.

## Cause

`CheckpointVerifier` recognizes a skipped write by the contents of the next restart file, which differ in each run.

## Fix

Open. A correct model that writes its state when it starts, also with a timestamp, makes the same writes before and after
an interruption. It can be continued only after its restart file, and this model only after the row.

To avoid it: append to the output immediately before writing the restart file.

## Cost

None.
