# Slurm failed node keeps allocation busy

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_failed_node_keeps_allocation_busy.sh`.

## Symptom

One node of a two-node allocation fails while it computes. Later the job is paused, with idle_timeout = "2s". With
CONTROL=1, no node fails.

Expected: the allocation is released.

Observed: the remaining node is kept without work until the time limit.

## Cause

Allocation::HandleTaskReport in src/launcher/agent/allocation.cc removes a task from busy_tasks_ only on that task's own
report. A task that dies while it is busy makes IsBusy true for the rest of the allocation.

## Fix

A busy task repeats its report every 5 s, and the agent lets a report expire after 15 s.

## Cost

One line on srun's output for each busy node every 5 s.
