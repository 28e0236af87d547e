# Gridengine jobs on one node share gpu

Class: wrong answer. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/resources/gridengine_jobs_on_one_node_share_gpu.sh`.

## Symptom

Two jobs on one node both use GPU 0.

## Cause

Without `CUDA_VISIBLE_DEVICES`, each job took the node's first devices.

## Fix

A job takes those in `SGE_HGR_` and the resource's name. If the system only counts GPUs, the site's jobs on a node get different ones; which ones other users have is then unknown.

## Cost

None.
