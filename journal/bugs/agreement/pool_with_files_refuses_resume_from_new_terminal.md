# Pool with files refuses resume from new terminal

Class: false refusal. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/pool_with_files_refuses_resume_from_new_terminal.sh`.

## Symptom

A Pool's function leaves a map in a shared directory. The script is interrupted, and repeated in a new terminal, which
has another GPG_TTY. No code names that variable, but the resume is refused. Release 0.5.0 completed it.

## Cause

A Pool restores no variable, and any difference made a resume with side effects one that cannot be checked.

## Fix

The variables of terminals, desktops and editors count like `live_variables`.

## Cost

Any other variable still needs `accept_changes=True` or `live_variables`.
