# Initial restart file is stored with first row

Class: wrong answer. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/checkpoints/initial_restart_file_is_stored_with_first_row.sh`.

## Symptom

A model writes a restart file at its start. An interruption on its second day repeats the first day's row, with status 0.

## Cause

The set of the initial restart file and the first row is stored before any period is known, and the next one is refused.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open, and worse than release 0.3.0. Withdrawing the stored set once the next restart file follows passed this script. It was part
of the attempt in `checkpoints/checkpoint_lacks_row_of_growing_file`, and was undone with it.

To avoid it: write all files at the start, or none.

## Cost

None.
