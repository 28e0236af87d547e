# Slurm auto workers ignore enclosing job

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_auto_workers_ignore_enclosing_job.sh`.

## Symptom

`metacomm run` is given in a batch job that has both nodes of the cluster. Its Slurm site has workers = "auto".
CONTROL=1 sets workers = 4 instead.

Expected: the members run in the batch job, and no other Slurm job is submitted.

Observed: a second job is submitted, and waits for the nodes that the batch job holds. No member ever starts.

## Cause

MakeAllocationCommand in src/launcher/slurm/slurm_commands.cc uses salloc for "auto", and salloc, unlike srun, ignores
SLURM_JOB_ID.

## Fix

Inside a Slurm job, a site without `submit_host` uses `srun --whole` in place of salloc.

## Cost

None.
