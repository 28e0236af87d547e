# Stages get no checkpoint

Class: lost data. Found by: a trial (member files).
Test: `tests/cases/bugs/checkpoints/stages_get_no_checkpoint.sh`.

## Symptom

A wrapper has three stages, each of which leaves one file and is skipped if that file exists. --checkpoint names all
three. The worker is killed in the last stage, 20 checkpoint intervals after the second has ended.

Expected: the first stage runs once.

Observed: A wrapper whose stages each leave one file, each named by its own --checkpoint: no checkpoint is stored until
the LAST file exists, without a warning; after a kill the member starts from the beginning.

## Cause

checkpoint_watcher.cc LacksFile: absent_patterns_ are awaited until some file has a second version, which never comes
(509a440d).

## Fix

The wait for a match of each pattern is removed. The model can see that a file is missing.

## Cost

None.
