# Slurm plugin variable discards checkpoint

Class: other. Found by: work on the code (sites).
Test: `EnvironmentTest.VariablesOfTheSessionAreOmitted`.

## Symptom

K25. Found by reading: workers that the user starts with `srun` on a Cray system would not continue the checkpoints of
another job step.

## Cause

The plugins `switch/hpe_slingshot` and `mpi/cray_shasta` give each step its own `SLINGSHOT_*` and `PALS_*` variables.

## Fix

A context omits them.

With `launcher = "slurm"`, a checkpoint is still continued if a node's prolog changes a setting. That looks like a
variable of the allocation (`unread_variable_discards_checkpoint`).

## Cost

Such workers do not continue checkpoints of release 0.3.0.
