# Slurm site ignores metacomm path

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_site_ignores_metacomm_path.sh`.

## Symptom

The compute nodes of a Slurm site without submit_host cannot run the login node's metacomm, as when they have another
architecture. The site names theirs with metacomm_path. With CONTROL=1, they can also run the login node's.

Expected: the job completes, or the key is refused by name.

Observed: the key is accepted and ignored. srun gets the login node's path, and the job ends with exit status 2.

## Cause

MakeAllocationCommand in src/launcher/slurm/slurm_commands.cc passes is_remote = false to MakeSiteCommand if submit_host
is empty, although the task runs on another host. ChooseHost in src/launcher/ssh/deployment.cc ignores send_program for
the same reason.

## Fix

A task always counts as remote, so it uses `metacomm_path`.

## Cost

None.
