# Slurm killed step task saves partial output

Class: wrong answer. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_killed_step_task_saves_partial_output.sh`.

## Symptom

Each member of a Slurm site is a script that calls `srun model.sh`, and then copies the model's output. One model is
killed from outside while it runs. With CONTROL=1, the script runs the model without srun, and it is killed all the
same.

Expected: the member runs again, and all three results have ten values.

Observed: the incomplete output is saved, and the exit status is 0.

## Cause

Only the member's descendants are watched for signals, and the tasks of srun are children of slurmstepd.
FindInterruption in src/table/member/interruption.cc does not know srun's "task 0: Killed" either.

## Fix

The tracer takes an exit status of `srun` that stands for a termination signal for a signal from outside, unless the
member has signaled `srun` itself. Without the observer, srun's message on the standard error counts.

## Cost

None.
