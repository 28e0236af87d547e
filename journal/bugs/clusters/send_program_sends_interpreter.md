# Send program sends interpreter

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/send_program_sends_interpreter.sh`.

## Symptom

An ssh site has send_program = true and program = ["venv/bin/python", "./model.py"]. Both the master's host and the site
have such a virtual environment. The script is not executable, and the site has an old version of it. CONTROL=1 makes
model.py executable.

Expected: the results are those of the current model.py, or the configuration is refused.

Observed: status 0, and every result is that of the site's old model.py.

## Cause

FindProgramWord (deployment.cc) prefers the last executable file, and so sends the interpreter. It refuses that
ambiguity only if the interpreter has an absolute path.

## Fix

The last file is sent, as in 0.3.0. If it is not executable, the last executable before it is sent too, unless that is
an absolute path or a symbolic link in a directory named `bin`.

## Cost

None.
