# Checkpoint ignores variable of prolog

Class: wrong answer. Found by: work on the code (sites (K25)).
Test: `tests/cases/bugs/checkpoints/checkpoint_ignores_variable_of_prolog.sh`.

## Symptom

A Slurm task prolog exports a setting that the model reads, and changes it between two allocations. A member continues from its
checkpoint, and its result mixes both values, with status 0.

## Cause

With `launcher = "slurm"`, a checkpoint has the context of the submit host (`checkpoint_context.h`).

## Fix

Closed by the recorded environment ([recorded-environment.md](../../recorded-environment.md)). Until then:

Open. `getenv` is no system call, so a changed setting looks like a token that a prolog gives each allocation. The first must
discard the checkpoint, and the second must not.

Comparing the node's variables, except absolute paths, was built and undone. It passed this script, and failed its control:
with a token, a member starts again in each allocation, and a long one never ends.

To avoid it: pass settings with `--export` in `slurm.options`.

## Cost

None.
