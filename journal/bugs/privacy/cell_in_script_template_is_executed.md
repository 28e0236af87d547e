# Cell in script template is executed

Class: security. Found by: a tester (members).
Test: `tests/cases/bugs/privacy/cell_in_script_template_is_executed.sh`.

## Symptom

A `--template` is the script of `sh run.sh`, and the shell executes the `$(...)` of a cell.

## Cause

Only the argument of `sh -c` was known to be a script.

## Fix

A template is a script if a shell of the command runs it, or its first line or extension names one. The table is then refused
for a cell that the shell would interpret at that position. Inside quotes and here-documents, spaces and punctuation stay
allowed.

## Cost

A table whose cells are meant as shell code, such as a list of options outside quotes, is refused. Scripts of other languages
are not checked.
