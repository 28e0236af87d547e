# Updated input directory loses unchanged files

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/tables/updated_input_directory_loses_unchanged_files.sh`.

## Symptom

A stage updates one file of an upstream directory, and saves the directory without the others.

## Cause

The first fix of input_directory_loses_file_that_is_also_an_output.md staged old outputs. No release had it. Unchanged ones
were then left out.

## Fix

The files of a directory that is both an input and an output are the member's own, and are all saved.

## Cost

None.
