# First checkpoint lacks second file

Class: wrong answer. Found by: tester, site checks and histories.
Test: `tests/cases/bugs/checks/first_checkpoint_lacks_second_file.sh`.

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

The writes before the interruption cannot tell this model from `stages_get_no_checkpoint`, but those of the continued attempt
can. If it replaces each file of a first checkpoint once, and then adds another, that checkpoint has lacked the file. The
attempt starts again from the beginning (`CheckpointVerifier`).

A first checkpoint is still continued by a model that ends without writing the second file, closes the first one twice, or
gives each version new names.

## Cost

A model that adds a file only with its second version loses its work until then if it is interrupted between them. That happens at
most once for a unit, so it still finishes across allocations.
