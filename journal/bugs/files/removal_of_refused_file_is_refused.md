# Removal of refused file is refused

Class: other. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/removal_of_refused_file_is_refused.sh`.

## Symptom

Members sum the files of a glob in a shared input. A file is added there, so the resume is refused. The user removes the
file, as the message says, and repeats the command.

Expected: the last resume has status 0, and every result is that of the original files.

Observed: status 2 again: "shared input inflows/south.txt (removed). Restore that".

## Cause

Suspected: the refused launch has logged the added file as an input of the revision, and
InputFileGuard::CompareStagedFile in ensemble/master/input_file_guard.cc compares it after its results are discarded.

## Fix

The files of a batch that causes a check are logged only once the batch is saved.

## Cost

None.
