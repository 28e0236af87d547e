# Extract overwrites file named stdout

Class: wrong answer. Found by: a trial (file formats).
Test: `tests/cases/bugs/results/extract_overwrites_file_named_stdout.sh`.

## Symptom

Promise: extract restores the saved files.

Expected: a saved file that the model names "stdout" is restored, or the conflict is refused.

Observed: extract writes the file, and then replaces it by the standard output, with exit status 0 and no warning.

## Cause

SavedFiles in src/export/saved_files.cc gives the field stdout the path "stdout", and VisitFiles does not detect two
fields with one path. Confirmed by the control.

## Fix

`extract` refuses two different files of one name in a unit, and names `--fields`.

## Cost

Such fields need two commands.
