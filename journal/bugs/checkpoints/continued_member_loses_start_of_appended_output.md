# Continued member loses start of appended output

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/checkpoints/continued_member_loses_start_of_appended_output.sh`.

## Symptom

A continued member saves only the days after its checkpoint, because the checkpoint lacks the output to which it appends.

## Cause

Nothing compared the checkpoint with the declared outputs.

## Fix

No checkpoint is stored while an output of any length exists outside it, and the model has it open, has extended it, or has
written a part of a set of files. The status names `--checkpoint` and a shape as remedies. Adding such files silently would
be wrong too: without a commit file, the output may be ahead of the restart file.

## Cost

Such a member starts from the beginning until the user follows the warning. So does one that only opens its output early.
