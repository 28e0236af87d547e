# Resume misses file that wrapper opens

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/resume_misses_file_that_wrapper_opens.sh`.

## Symptom

A wrapper script starts a C model as `./model < scale.txt`. The file is edited between a cancellation and the resume.
Every setting has its default. Release 0.2.0 refuses this resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0, with the values of both versions in one revision.

## Cause

The observer begins in the model's process, after the wrapper has opened the file, and
ensemble/identity/argument_files.cc no longer compares the files that a wrapper script names.

## Fix

When the observer starts, the regular files that the program has inherited open for reading count as read. Files that
the wrapper pipes or sources are not seen.

## Cost

None.
