# Final output refutes correct checkpoint

Class: other. Found by: tester, checkpoints.
Test: `tests/cases/bugs/restarts/final_output_refutes_correct_checkpoint.sh`.

## Symptom

A wrapper with numbered stages is interrupted once. Its correct result is discarded, and it runs again from the beginning.

## Cause

`CheckFirstVersion` took `stage_2.rst` for a replacement of `stage_1.rst`, and the final output for a missing file.

## Fix

Only a file of the same name counts as a replacement.

## Cost

None.
