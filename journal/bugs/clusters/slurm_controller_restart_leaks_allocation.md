# Slurm controller restart leaks allocation

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_controller_restart_leaks_allocation.sh`.

## Symptom

slurmctld is restarted, and is down for 20 s, in which the last members end. The submit host stays up. With CONTROL=1,
the controller is back before they end.

Expected: soon after the controller is back, the allocation is released.

Observed: the run ends with exit status 0 and no warning, and the empty allocation stays until its time limit.

## Cause

NodeAgent::ApplyDirective kills srun 3 s after the stop, while it still retries the release. Then ~AllocationManager in
src/launcher/agent/allocation_manager.cc gives scancel 3 s, and ignores its failure.

## Fix

Tasks report their job id. If the last scancel fails, and after each srun that ends during the run, a daemon waits for the
controller and cancels that id. It outlives the agent.

## Cost

One process remains on the submit host until the controller answers, for at most a day. Each renewal costs two more requests.
