# Slurm auto workers exceed cpus per task

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_auto_workers_exceed_cpus_per_task.sh`.

## Symptom

A Slurm site has workers = "auto" and --cpus-per-task=2, on a cluster that does not bind tasks to processors, which is
Slurm's default (TaskPlugin=task/none). CONTROL=1 sets workers = 2 instead.

Expected: two workers.

Observed: one worker for each processor of the node, including those that Slurm gives to other jobs.

## Cause

CountAutomaticWorkers in src/launcher/plan/automatic_workers.cc reads only the affinity mask and the cgroup's quota, and
RemoveJobStepVariables has already dropped SLURM_CPUS_PER_TASK.

## Fix

CountAutomaticWorkers is limited by SLURM_CPUS_ON_NODE, which the agent reads before it removes the step's variables.
That also covers `metacomm worker` in a batch script.

## Cost

None measured.
