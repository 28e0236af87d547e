# Unobserved output in argument ends run

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/files/unobserved_output_in_argument_ends_run.sh`.

## Symptom

Without the observer, members now and then overwrite a file whose absolute path is an argument, an option or a Python
string. The run ends with status 2. Release 0.3.0 completes it, but also mixes the versions of an edited input.

## Cause

`PresumedInputs` takes the file for an input.

## Fix

Open. The worker sees a named file that stays the same for some attempts and then changes. It sees the same in
files/unobserved_run_accepts_edit_of_named_input, which must be refused. Only the writer differs.

inotify names no writer; it was tried (a13ab319) and undone. Access times miss reads through a container's read-only
mount. Repeating the attempt would take a file that the user saves twice for an output.

To avoid it: put the path, or a variable with it, after `>`, or write in the scratch directory.

## Cost

None.
