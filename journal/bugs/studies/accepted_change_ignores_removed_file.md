# `--accept-changes` ignores a removed data file

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/accepted_change_ignores_removed_file.sh`.

## Symptom

An optional file was removed. Nothing ran again, and all results still had it.

## Cause

A removal was only recorded for the check of a later result.

## Fix

`InputFileGuard::CheckRemovedStageFile` refuses the run, and names the `retry` that computes the stage without the file. Discarding at once would lose the results of a stage that needs it.

## Cost

A user who has archived an input must list it in `ignored_paths` before `--accept-changes`.
