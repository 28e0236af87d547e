# Slurm squeue variable hides job

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_squeue_variable_hides_job.sh`.

## Symptom

The user's environment has SQUEUE_PARTITION=debug, and the site's request for the partition batch exceeds that one's
time limit. CONTROL=1 leaves the variable out.

Expected: the event allocation_blocked, with the reason PartitionTimeLimit.

Observed: no event and no reason, while the job waits for ever.

## Cause

The commands of src/launcher/slurm/slurm_commands.cc inherit the SQUEUE_* and SCANCEL_* variables, which add filters.
MakeTimeLeftQuery and MakeReleaseCommand are open to the same.

## Fix

The agent's squeue and scancel run without the variables that their manuals list as filters or modes.

## Cost

None.
