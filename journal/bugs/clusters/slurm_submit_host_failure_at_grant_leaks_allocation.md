# Slurm submit host failure at grant leaks allocation

Class: other. Found by: work on the code (Slurm (K65)).
Test: `tests/cases/bugs/clusters/slurm_submit_host_failure_at_grant_leaks_allocation.sh`.

## Symptom

The submit host fails within about 0.1 s of a grant, or during the cleanup of srun. The empty allocation stays until its
time limit, or until the run continues on that host.

## Cause

No process of the job exists on any other host of the cluster at that moment.

## Fix

Open: only Slurm can act then. An allocation that sbatch holds was tried; it has no such moment, but ends with its first
node, which fails far more often (journal/slurm-allocations.md).

A deferred batch job that runs `scancel` was tried with Slurm's own commands, and not built into the launcher. It
released the allocation after 5 s while a node was free. With every node allocated it was still pending after 65 s, so it
fails on the busy clusters where the leak matters. It would also double the number of submitted jobs.

To avoid it: check `squeue` after the login node has failed, or have the cluster's `InactiveLimit` set.

## Cost

None.
