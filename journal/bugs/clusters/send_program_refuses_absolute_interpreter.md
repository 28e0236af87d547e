# Send program refuses absolute interpreter

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/send_program_refuses_absolute_interpreter.sh`.

## Symptom

An ssh site has send_program = true and program = ["/PREFIX/venv/bin/python", "./model.py"], as with conda or a module.
CONTROL=1 makes model.py executable.

Expected: status 0, and ten results of the current model.py.

Observed: status 2, "does not show whether to send ...". Its first advice, a relative path, sends the interpreter.

## Cause

FindProgramWord (deployment.cc) takes any executable outside /usr and /bin for a candidate.

## Fix

The last file is sent, as in 0.3.0. If it is not executable, the last executable before it is sent too, unless that is
an absolute path or a symbolic link in a directory named `bin`.

## Cost

None.
