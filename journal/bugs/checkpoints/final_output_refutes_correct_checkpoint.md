# Final output refutes correct checkpoint

Class: other. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/final_output_refutes_correct_checkpoint.sh`.

## Symptom

A wrapper with numbered stages is interrupted once. Its correct result is discarded, and it runs again from the beginning.

## Cause

`CheckFirstVersion` took `stage_2.rst` for a replacement of `stage_1.rst`, and the final output for a missing file.

## Fix

The attempt that caused this is undone, with the code named above (`checkpoints/checkpoint_lacks_row_of_growing_file`).

## Cost

The bugs that it had fixed are open again.
