# Checkpoint mixes restart files under load

Class: wrong answer. Found by: review of tests, as an earlier control of unchanged_restart_file_confirms_mixed_checkpoint.
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_restart_files_under_load.sh`.

## Symptom

A model writes two restart files 2.5 s apart, and computes for 0.6 s before the next pair. After its worker is killed, the
member lacks a day's melt, with status 0. That happened in 2 of 40 runs at a load average of about 70.

## Cause

Not established. `CheckpointHistory` infers the pairs from the times and counts of the writes that the watcher has seen.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open, and not attempted.

To avoid it: write one file, or use `--checkpoint-signal`.

## Cost

None.
