# Input directory loses file that is also an output

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/tables/input_directory_loses_file_that_is_also_an_output.sh`.

## Symptom

A file of an `--input` directory does not reach the model if it is also a declared output, and the short series is saved.

## Cause

`AddDirectoryEntry` took every such file for an old output.

## Fix

The file may be old, or an initial value. It is still withheld, and a member that tests for it, reads it or appends to it
fails with both remedies. A directory that is itself the output is given whole. Staging every such file was tried first, and
gave three new wrong answers: old_output_in_input_directory_keeps_its_tail.md and its two neighbours.

## Cost

Old outputs in such a directory must be removed if the program looks before it writes, as `cp`, gfortran and HDF5 do, or if
the member is not observed.
