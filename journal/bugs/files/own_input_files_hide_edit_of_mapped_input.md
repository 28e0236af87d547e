# Own input files hide edit of mapped input

Class: wrong answer. Found by: a trial (everyday use).
Test: `tests/cases/bugs/files/own_input_files_hide_edit_of_mapped_input.sh`.

## Symptom

An installed package keeps an input mapped. An edit after row 257 is missed, and 100 of 400 results have the new version.

## Cause

`ForgetChangedFiles` also forgot the open files, although only the user's modules are unloaded.

## Fix

It keeps them, also after a real change.

## Cost

None.
