# Send program copies argument file

Class: wrong answer. Found by: tester, launchers.
Test: `tests/cases/bugs/launchers/send_program_copies_argument_file.sh`.

## Symptom

An ssh site has send_program = true and program = ["./model", "settings/lab.conf"]. Its working directory still has an
old build of ./model. With CONTROL=1, the second word is "lab.conf", without a slash.

Expected: ./model is copied and runs, or the configuration is refused.

Observed: settings/lab.conf is copied instead. Every result is that of the old build, with exit status 0. Without an old
build, the whole site fails.

## Cause

SiteDeployment::DeployProgram in src/launcher/ssh/deployment.cc sends the last word that has a slash and names a file,
whether or not that is executable.

## Fix

The last executable file is sent, unless it is in /usr or /bin; without one, the last file. An absolute executable that
precedes another file may be an interpreter or the model, and is refused with both remedies.

## Cost

`program = ["/opt/python", "./model.py"]` needs an executable model.py.
