# Cell in unrecognized script template is executed

Class: security. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/privacy/cell_in_unrecognized_script_template_is_executed.sh`.

## Symptom

A cell is executed in a template that runs as `bash -eo pipefail run`, that `sh -c` starts or sources, or that has an inner
`sh -c "..."`.

## Cause

Only a shell's first operand counted as its script, and all quotes as protection.

## Fix

`RunsScriptFile` searches all words of the command, also inside scripts. Quotes after `sh -c`, `eval`, `trap` and `ssh`
protect nothing.

## Cost

A template that only a wrapper file sources is known by its extension alone: that of a shell, or `.env`.
