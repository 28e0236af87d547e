# Port in use refuses start

Class: other. Found by: work on the code (Slurm (K80)).
Test: `test_port_in_use_is_named_and_the_same_command_works_later` in `tests/test_launcher_settings.py`.

## Symptom

One benchmark run was refused at its start. Its message was not kept.

## Cause

Probably another job on that host had the site's ports. Those of a remote site are fixed, so that a firewall can admit
them.

## Fix

Inherent: two jobs on one host need different values of `first_port`. The test shows that the refusal names the port,
and leaves nothing behind.

## Cost

None.
