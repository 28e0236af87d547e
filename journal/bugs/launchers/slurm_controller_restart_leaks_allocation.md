# Slurm controller restart leaks allocation

Class: other. Found by: tester, launchers.
Test: `tests/cases/bugs/launchers/slurm_controller_restart_leaks_allocation.sh`.

## Symptom

slurmctld is restarted, and is down for 20 s, in which the last members end. The submit host stays up. With CONTROL=1,
the controller is back before they end.

Expected: soon after the controller is back, the allocation is released.

Observed: the run ends with exit status 0 and no warning, and the empty allocation stays until its time limit.

## Cause

NodeAgent::ApplyDirective kills srun 3 s after the stop, while it still retries the release. Then ~AllocationManager in
src/launcher/agent/allocation_manager.cc gives scancel 3 s, and ignores its failure.

## Fix

Open.

## Cost

Unknown.
