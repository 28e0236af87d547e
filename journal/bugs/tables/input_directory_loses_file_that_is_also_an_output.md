# Input directory loses file that is also an output

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/tables/input_directory_loses_file_that_is_also_an_output.sh`.

## Symptom

A file of an `--input` directory does not reach the model if it is also a declared output, and the short series is saved.

## Cause

`AddDirectoryEntry` took every such file for an old output.

## Fix

A member gets every file of its own directories. If it leaves one unchanged, the output is missing. If it appends to one, it
fails, since the file may be old or an initial value; the message names both remedies.

## Cost

Old outputs in such a directory must be removed if the model appends to them, or requires them to be absent.
