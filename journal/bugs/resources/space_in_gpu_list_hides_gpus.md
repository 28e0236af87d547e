# Space in gpu list hides gpus

Class: other. Found by: reading of other projects' bug reports.
Test: `tests/cases/bugs/resources/space_in_gpu_list_hides_gpus.sh`.

## Symptom

With `CUDA_VISIBLE_DEVICES="0, 1"`, the host has one GPU.

## Cause

An entry with a space counted as invalid.

## Fix

Entries are trimmed.

## Cost

None.
