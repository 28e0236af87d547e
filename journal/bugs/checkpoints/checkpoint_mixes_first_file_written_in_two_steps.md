# Checkpoint mixes first file written in two steps

Class: wrong answer. Found by: a trial (member files).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_first_file_written_in_two_steps.sh`.

## Symptom

A model closes the first of its two restart files twice per version. Its worker is killed over 5 s later, before the
second file. The member continues from the mixed state, with status 0.

## Cause

`CheckpointHistory::IsOutdated` exempts a file that is written less often than the newer one.

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open. A correct model that writes its restart file at each step, and its output at every second one, writes in the same
order. Only a further threshold of time could tell the two apart.

A later attempt passed this script, and was undone (`checkpoints/checkpoint_lacks_row_of_growing_file`).

To avoid it: write the files of one state under temporary names, and then rename them.

## Cost

None.
