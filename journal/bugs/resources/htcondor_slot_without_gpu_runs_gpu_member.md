# Htcondor slot without gpu runs gpu member

Class: wrong answer. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/resources/htcondor_slot_without_gpu_runs_gpu_member.sh`.

## Symptom

Members with `--gpus 1` run in a slot without a GPU.

## Cause

HTCondor's placeholder, `CUDA_VISIBLE_DEVICES=10000`, counted as a GPU.

## Fix

An index of 64 or more is invalid, and ends the list as in CUDA.

## Cost

None.
