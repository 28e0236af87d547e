# `--accept-changes` ignores a new file that a glob matches

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/accept_changes_ignores_new_file_in_listing.sh`.

## Symptom

A levee was added to a directory that the model lists. Nothing ran again, and the status was 0.

## Cause

A listing was compared only when a unit repeated it.

## Fix

A listing of a data directory is a use by its stage. It is carried into new revisions, and compared before the first admission of an accepting launch.

## Cost

Directories from which a member loads modules are not compared. Beside files that the job has written, only a newer entry shows a change.
