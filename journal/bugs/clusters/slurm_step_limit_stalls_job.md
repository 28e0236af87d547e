# Slurm step limit stalls job

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_step_limit_stalls_job.sh`.

## Symptom

Each of 40 members calls srun, and the cluster's MaxStepCount is 16; Slurm's default is 40,000 steps for each job.
CONTROL=1 keeps the default.

Expected: all members are saved, in as many allocations as that takes.

Observed: once the allocation has used its steps, every srun fails. The allocation is neither released nor renewed, so
the job makes no progress until the time limit, or stops after stall_timeout.

## Cause

AllocationManager in src/launcher/agent/allocation_manager.cc renews an allocation only for its time limit, and keeps
one whose workers are all quarantined.

## Fix

An allocation whose workers have all been quarantined or excluded for slurm.idle_timeout is released once no health
check runs, and another is requested.

## Cost

An outage that fails every unit for longer than slurm.idle_timeout now costs the allocation, and a wait in the queue.
