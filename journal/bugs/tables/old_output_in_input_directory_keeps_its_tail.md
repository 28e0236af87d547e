# Old output in input directory keeps its tail

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/tables/old_output_in_input_directory_keeps_its_tail.sh`.

## Symptom

A model that writes without truncation saves the tail of an old output.

## Cause

The first fix of input_directory_loses_file_that_is_also_an_output.md staged old outputs. No release had it.

## Fix

Such files are withheld again.

## Cost

None.
