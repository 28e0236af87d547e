# Checkpoint continues with other cores

Class: wrong answer. Found by: a tester (members).
Test: `tests/cases/bugs/checkpoints/checkpoint_continues_with_other_cores.sh`.

## Symptom

A resume with other `--cores` continues a restart file that has one part for each of the old threads.

## Cause

A unit's resources were in neither the key nor the context of its checkpoint.

## Fix

The key covers the declared cores, GPUs and nodes.

## Cost

Units that declare any of them do not continue the checkpoints of release 0.5.0.
