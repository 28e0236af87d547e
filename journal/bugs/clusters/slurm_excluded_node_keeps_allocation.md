# Slurm excluded node keeps allocation

Class: crash or hang. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_excluded_node_keeps_allocation.sh`.

## Symptom

A Slurm site asks for one of the cluster's two nodes, with idle_timeout = "2s". The user excludes the node that it got.
CONTROL=1 pauses the job instead, which also leaves the allocation without work.

Expected: the allocation, on which nothing may run, is released.

Observed: it is kept without a worker until its time limit. The job makes no progress, although the other node is idle.

## Cause

AllocationManager::CheckRequest in src/launcher/agent/allocation_manager.cc counts an allocation as needed while the
site has startable units, whether or not its workers may run them.

## Fix

The agent learns the excluded hosts with the demand, and releases an allocation that has had no usable worker for
slurm.idle_timeout. Its nodes are added to the --exclude of later requests, until one of them is used again.

## Cost

The next allocation waits in the queue.
