# Send program is skipped with multiline prefix

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/send_program_is_skipped_with_multiline_prefix.sh`.

## Symptom

An ssh site has send_program = true, and a command_prefix whose shell script has two lines, as for `module load`. Its
working directory still has an old build of ./model. With CONTROL=1, a semicolon replaces the line break.

Expected: ./model is copied and runs, or the configuration is refused.

Observed: nothing is copied, and no message says so. Every result is that of the old build, with exit status 0.

## Cause

ShellSession in src/launcher/ssh/shell_session.cc sends each script as one line for `read -r`, but FormatShellCommand
keeps the line breaks of a word. The query is cut off, and DeployPackages ignores its failure.

## Fix

`ShellSession` escapes line feeds, and the remote loop restores them with `printf %b`. A query without an answer is no
longer ignored.

## Cost

None.
