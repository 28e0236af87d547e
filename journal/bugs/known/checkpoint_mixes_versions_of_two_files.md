# Checkpoint mixes versions of two files

Class: wrong answer. Found by: developer, sites.
Test: `tests/cases/bugs/known/checkpoint_mixes_versions_of_two_files.sh`.

## Symptom

A model's restart state has two files, and it closes the second 9 s after the first. Its worker is killed in between.

Expected: the saved volume is that of an undisturbed run.

Observed: status 0, and the volume lacks one day.

## Cause

table/member/checkpoint_watcher.cc takes a set of files once it has stayed unchanged for at most 5 s.

## Fix

Open: a pause between two files of one version cannot be told from the pause between two versions. No fix has been
tried.

To avoid it: keep the restart state in one file, or use `--checkpoint-signal`.

## Cost

Unknown.
