# Wrapper saves old output of input directory

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/tables/wrapper_saves_old_output_of_input_directory.sh`.

## Symptom

The model writes nothing, its wrapper edits the old output, and that is saved.

## Cause

The first fix of input_directory_loses_file_that_is_also_an_output.md staged old outputs. No release had it.

## Fix

Such files are withheld again.

## Cost

None.
