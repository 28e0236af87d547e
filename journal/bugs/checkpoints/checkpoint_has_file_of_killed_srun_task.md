# Checkpoint has file of killed srun task

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_has_file_of_killed_srun_task.sh`.

## Symptom

Slurm ends an `srun` task in mid-write, and the half file is continued.

## Cause

The observer's list of abandoned files was trusted, although it does not see those tasks.

## Fix

An attempt that has run `srun` or `docker` counts as unobserved. Its files are not taken after a SIGTERM, unless it has
answered `--checkpoint-signal` or ended undisturbed.

## Cost

Such a member loses its work since the last periodic checkpoint. A task that dies while its `srun` still runs, with no signal
to the worker, is not noticed.
