# Pbs auto workers get one core

Class: other. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/pbs_auto_workers_get_one_core.sh`.

## Symptom

With `workers = "auto"` and the cgroups hook, a whole node runs one worker.

## Cause

The request had `ncpus=1`, to which the hook confines the job.

## Fix

A chunk has the processors and the memory of the smallest node in `pbsnodes -a`.

## Cost

Under that hook, larger nodes are used in part.
