# Lsf memory limit of one node kills job

Class: crash. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/lsf_memory_limit_of_one_node_kills_job.sh`.

## Symptom

LSF kills a job of two nodes whose members keep within `--memory`.

## Cause

`-M` had the memory of one node, and `LSB_JOB_MEMLIMIT` applies it to the sum.

## Fix

`-M` has the memory of all nodes. The reservation is still for each host.

## Cost

Where `-M` limits each host, only metacomm enforces a node's share.
