# Slurm gpu request replaces gres option

Class: wrong answer. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/slurm_gpu_request_replaces_gres_option.sh`.

## Symptom

With `gpus`, the GPU type and the other resources of the user's `--gres` are dropped.

## Cause

Slurm keeps only the last `--gres`.

## Fix

If the options ask for GPUs, none are added. Otherwise the count is appended to the user's `--gres`.

## Cost

None.
