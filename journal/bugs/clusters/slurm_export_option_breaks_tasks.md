# Slurm export option breaks tasks

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_export_option_breaks_tasks.sh`.

## Symptom

slurm.options has --export=NONE, which some clusters prescribe. CONTROL=1 leaves it out.

Expected: the job runs, or the configuration is refused with the name of the option before any allocation is requested.

Observed: five allocations are granted, and their tasks fail with "METACOMM_JOB_DIRECTORY is not set; start this program
with `metacomm run`". The whole job ends with exit status 2. --export=NAME=VALUE has the same effect.

## Cause

MakeAllocationCommand in src/launcher/slurm/slurm_commands.cc puts --export=ALL before the user's options, which
override it, and the task gets its job directory, run and site only from srun's environment.

## Fix

ExportTaskVariables adds the names of the task's own variables to the user's --export, or replaces NONE with them.

## Cost

None measured.
