# Send program copies argument file

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/send_program_copies_argument_file.sh`.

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

The last file is sent, as in 0.3.0. If it is not executable, the last executable before it is sent too, unless that is
an absolute path or a symbolic link in a directory named `bin`.

## Cost

None.
