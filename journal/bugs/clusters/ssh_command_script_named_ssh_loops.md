# Ssh command script named ssh loops

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/ssh_command_script_named_ssh_loops.sh`.

## Symptom

A site's ssh_command is a script with the name "ssh", outside PATH, which runs `exec ssh OPTION... "$@"`. With
CONTROL=1, its name is "ssh_lab".

Expected: the job completes.

Observed: the script and metacomm execute each other in an endless loop, with a growing command line. No connection is
made, and the run hangs without a message.

## Cause

SshWrapper::WrapCommand in src/launcher/ssh/ssh_wrapper.cc takes any command of that name for OpenSSH, and puts its own
"ssh" first in PATH, which ExecuteSshIfWrapper resolves to the script again.

## Fix

A script that `ssh_command` names by a path is treated like any other script, so its `ssh` is the one in PATH.

## Cost

None.
