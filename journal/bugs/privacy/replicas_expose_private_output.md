# Replicas expose private output

Class: security. Found by: a trial (shared hosts).
Test: `tests/cases/bugs/privacy/replicas_expose_private_output.sh`.

## Symptom

A user keeps a run private: the umask is 077, and the output directory, the table and the shared input are unreadable
for others. The site's `directory` is a scratch directory of mode 1777. As with sshd, remote commands have the umask
022.

Expected: another user reads neither the results, nor the table, nor the shared input.

Observed: `metacomm export SCRATCH/a-RUN/holders/0` prints every row and result to the other user, also after the job's
end, and the shared input is readable there too.

## Cause

PinAgentDirectory in launcher/agent/agent_daemon.cc creates the run's directory with the default mode, and makes only
run/ and job/ private. Neither the umask of `run` nor the output directory's mode is forwarded.

## Fix

An agent gives its directory the mode 0700, whatever the umask.

## Cost

Other users cannot read a replica's copy, also of a public run.
