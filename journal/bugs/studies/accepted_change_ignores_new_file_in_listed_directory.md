# An accepted edit forgets the listings of unchanged stages

Class: wrong answer. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/accepted_change_ignores_new_file_in_listed_directory.sh`.

## Symptom

Appended rows used a new data file, and were saved beside rows without it.

## Cause

`StageFileIndex::EndRevision` carried only inputs and tested paths into the new revision.

## Fix

A listing of a data directory is a use by its stage. It is carried into new revisions, and compared before the first admission of an accepting launch.

## Cost

Directories from which a member loads modules are not compared. Beside files that the job has written, only a newer entry shows a change.
