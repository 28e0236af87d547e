# Slurm termination precedes checkpoint signal

Class: other. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/slurm_termination_precedes_checkpoint_signal.sh`.

## Symptom

Slurm's SIGTERM ends the model before it gets `--checkpoint-signal USR1`, so every attempt starts at day 0.

## Cause

Slurm signals every process of the step.

## Fix

With another checkpoint signal, the observer withholds a SIGTERM from outside, and the worker sends that signal instead. It
kills the member 30 s later, or at once if no process handles the signal.

## Cost

Tasks of `srun` and unobserved members still get SIGTERM first.
