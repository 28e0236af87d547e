# Slurm submit host failure at grant leaks allocation

Class: other. Found by: developer, Slurm (K65).
Test: `tests/cases/bugs/launchers/slurm_submit_host_failure_at_grant_leaks_allocation.sh`.

## Symptom

The submit host fails within about 0.1 s of a grant, or during the cleanup of srun. The empty allocation stays until its
time limit, or until the run continues on that host.

## Cause

No process of the job exists on any other host of the cluster at that moment.

## Fix

Open: only Slurm can act then. An allocation that sbatch holds was tried; it has no such moment, but ends with its first
node, which fails far more often (journal/slurm-allocations.md).

To avoid it: check `squeue` after the login node has failed, or have the cluster's `InactiveLimit` set.

## Cost

None.
