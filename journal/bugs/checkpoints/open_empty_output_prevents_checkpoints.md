# Open empty output prevents checkpoints

Class: other. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/open_empty_output_prevents_checkpoints.sh`.

## Symptom

With `model > report.txt`, written only at the end, no checkpoint is stored.

## Cause

Every open output counted as growing. No release had that.

## Fix

An empty one does not, unless it was opened for appending.

## Cost

Rows that are still in the buffer of a model at its checkpoint are not noticed.
