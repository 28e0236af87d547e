# Slurm member step is not observed

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_member_step_is_not_observed.sh`.

## Symptom

Each member of a Slurm site is a script that calls `srun model.sh`, and the model reads a data file by its absolute
path. The file is edited while the job runs. With CONTROL=1, the script runs the model without srun.

Expected: exit status 2 without a result of the new version.

Observed: exit status 0 and no warning. The results of one revision come from both versions of the file.

## Cause

The observer follows only descendants of the member. The tasks of srun are children of slurmstepd, and nothing notices
that a member has called srun (BindStepsToNode in src/launcher/slurm/slurm_commands.cc invites it).

## Fix

An attempt that executes `srun` or `docker` is reported as unobserved. Where processes are not observed, a table's
worker reports the files at the absolute paths in the command and its scripts as inputs, unless they change during the
first attempt or only grow. A path that the task computes is still missed.

## Cost

Such members count as having read all their staged files.
