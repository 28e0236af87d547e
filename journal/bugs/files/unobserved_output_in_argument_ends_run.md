# Unobserved output in argument ends run

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/unobserved_output_in_argument_ends_run.sh`.

## Symptom

Without the observer, members now and then overwrite a file whose absolute path is an argument, an option or a Python
string. The run ends with status 2. Release 0.3.0 completes it, but also mixes the versions of an edited input.

## Cause

`PresumedInputs` takes the file for an input.

## Fix

[Observed or declared](../../observed_or_declared.md): only declared files are inputs.

## Cost

None.
