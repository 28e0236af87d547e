# Slurm working directory of nodes is ignored

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_working_directory_of_nodes_is_ignored.sh`.

## Symptom

A Slurm site's working_directory is on a file system that the compute nodes mount, and the login node does not. It has
the site's ./model, and the directory of `run` has another. With CONTROL=1, the login node sees that file system too.

Expected: the workers start in working_directory, which exists on their nodes, and run its ./model.

Observed: they start in the directory of `run`, and all results are those of the other ./model, with exit status 0.

## Cause

Only srun is started in working_directory, on the submit host, where ExecuteChild ignores the failure of chdir. PlanTask
in src/launcher/agent/allocation_task.cc gives the workers no working directory.

## Fix

Each task gets the site's `working_directory` as an argument, and starts its workers there.

## Cost

None.
