# Upstream directory loses its empty subdirectory

Class: false failure. Found by: a tester.
Test: `tests/cases/bugs/studies/upstream_directory_loses_empty_subdirectory.sh`.

## Symptom

A set-up stage made `model/results`, and the next stage's model could not write there.

## Cause

A file set had only regular files.

## Fix

In a study, the `paths` of a file set end with its empty directories, so they are part of the field's digest.

## Cost

A second listing of the directory. A study that 0.5.0 began keeps the old form until `--recompute`, since a restoration must give the saved bytes.
`metacomm extract` does not create them.
