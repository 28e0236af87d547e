# Early checkpoint lacks start of output

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/checkpoints/early_checkpoint_lacks_start_of_output.sh`.

## Symptom

An output is created on day 1 and extended later. The checkpoint of day 1 lacks it, and is continued.

## Cause

Only outputs that were already growing were considered.

## Fix

A checkpoint has the complete outputs.

## Cost

None.
