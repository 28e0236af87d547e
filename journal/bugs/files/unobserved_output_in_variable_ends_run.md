# Unobserved output in variable ends run

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/unobserved_output_in_variable_ends_run.sh`.

## Symptom

Without the observer, members now and then overwrite a file whose absolute path is in a shell variable. The run ends
with status 2. Release 0.3.0 completes it.

## Cause

`PresumedInputs` takes the file for an input.

## Fix

It ignores the value of a variable that the script expands only as the whole target of `>`, `tee`, `cp` or `mv`. Any
other use keeps the file an input (`tests/test_observer.py`). files/unobserved_output_in_argument_ends_run remains.

## Cost

None.
