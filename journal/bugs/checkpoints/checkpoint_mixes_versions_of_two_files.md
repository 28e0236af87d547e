# Checkpoint mixes versions of two files

Class: wrong answer. Found by: work on the code (sites).
Test: `tests/cases/bugs/checkpoints/checkpoint_mixes_versions_of_two_files.sh`.

## Symptom

A model's restart state has two files, and it closes the second 9 s after the first. Its worker is killed in between.

Expected: the saved volume is that of an undisturbed run.

Observed: status 0, and the volume lacks one day.

## Cause

table/member/checkpoint_watcher.cc takes a set of files once it has stayed unchanged for at most 5 s.

## Fix

K25. The worker records the complete versions of each file (`CheckpointHistory`), and takes no set in which a file
belongs to the previous version of another, however long the pause.
`CheckpointHistoryTest` covers restored files, series, static files, logs and rotation.

No rule can cover a model that writes one file, computes, writes the second, and at once writes the first again. Its
writes are those of a correct model that begins with an initial file. Like K24, only the model knows which of its states
can be continued.

## Cost

The patterns are listed once a second also while no checkpoint is due. A file that is written once, together with the
first version, or twice per version, costs one checkpoint per attempt. Two files in rotation are stored after each
second write.
