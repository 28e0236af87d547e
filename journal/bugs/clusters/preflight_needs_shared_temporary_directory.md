# Preflight needs shared temporary directory

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/preflight_needs_shared_temporary_directory.sh`.

## Symptom

The first configuration of docs/batch-systems.md, on a cluster whose compute nodes see the output directory but, as usual, have
their own directory for temporary files. With CONTROL=1, they share that of the login node.

Expected: preflight accepts the site, at which `metacomm run` with the same arguments succeeds.

Observed: preflight reports the site as FAILED, with exit status 1, since the nodes cannot read the trial's job.json.

## Cause

RunTrial in src/launcher/preflight/preflight.cc makes a directory below $TMPDIR or /tmp the output directory, and
ignores --output. RunMpiexec in src/cli/launch/mpiexec.cc does the same.

## Fix

If a Slurm site submits from this host, the trials of preflight are in the nearest existing directory of --output, and
the run of mpiexec.metacomm is in the working directory, provided that it is writable.

## Cost

None measured.
