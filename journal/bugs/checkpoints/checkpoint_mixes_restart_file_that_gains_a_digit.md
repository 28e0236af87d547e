# Checkpoint mixes restart file that gains a digit

Class: wrong answer. Found by: a trial (checkpoints, as the control of unchanged_restart_file_confirms_mixed_checkpoint).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_restart_file_that_gains_a_digit.sh`.

## Symptom

A model writes two restart files 2.5 s apart. The second gains a digit in its second version. A member continues from a
mixed pair, and loses a day's melt, with status 0.

## Cause

`CheckpointHistory::IsOutdated` exempts a file that has always grown, as an output does.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open, as checkpoints/checkpoint_lacks_row_of_growing_file, which describes the attempt.

To avoid it: write one file, or use `--checkpoint-signal`.

## Cost

None.
