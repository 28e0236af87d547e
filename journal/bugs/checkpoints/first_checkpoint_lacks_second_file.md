# First checkpoint lacks second file

Class: wrong answer. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/checkpoints/first_checkpoint_lacks_second_file.sh`.

## Symptom

A model's restart state has two files, both named by --checkpoint. It creates the second 9 s after the first, and its
worker is killed in between, in the first cycle.

Expected: the saved volume is that of an undisturbed run.

Observed: checkpoint_mixes_versions_of_two_files in the first cycle: a checkpoint with day.rst and no volume.rst is
continued by a model that defaults each file; wrong volume, status 0.

## Cause

checkpoint_watcher.cc, HasOutdatedFile: 27401084 removed the rule that a first checkpoint needs each pattern (it
conflicts with stages_get_no_checkpoint).

## Fix

Closed by `--checkpoint-commit` ([checkpoint-commit.md](../../checkpoint-commit.md)). Until then:

Open: no rule on the writes can be right. Until its second stage ends, the wrapper of `stages_get_no_checkpoint` looks
the same: it has written the first named file once, and no other. It needs that checkpoint, and this model must not get
it. Waiting for a match of each pattern was tried, and undone.

A later attempt passed this script, and was undone (`checkpoints/checkpoint_lacks_row_of_growing_file`).

To avoid it: let the model start from the beginning unless all its restart files exist.

## Cost

None.
