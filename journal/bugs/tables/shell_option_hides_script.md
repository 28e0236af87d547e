# Shell option hides script

Class: security. Found by: a trial (file formats).
Test: `tests/cases/bugs/tables/shell_option_hides_script.sh`.

## Symptom

Promise: inside `sh -c`, cells with shell metacharacters are not allowed.

Expected: the table is refused, or the cell stays text, also if bash has an option with a value before -c.

Observed: with `bash --rcfile FILE -c SCRIPT` or `--init-file`, the cell "a;touch FILE" runs as a command.

## Cause

FindShellScript in src/table/input/text_template.cc takes the value of a long option for the name of a script file, and
stops. Confirmed by the control.

## Fix

`FindShellScript` skips the value of `--rcfile` and `--init-file`, and one value for each `o` of a group of options. It
also knows `rbash`, `mksh`, `fish --command` and `flock FILE -c`. Guarding whatever follows any `-c` would refuse a
script's own option of that name. Also tested by `TextTemplateTest`.

## Cost

None.
