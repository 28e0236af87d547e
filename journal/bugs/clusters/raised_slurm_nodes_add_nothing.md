# Raised slurm nodes add nothing

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/raised_slurm_nodes_add_nothing.sh`.

## Symptom

Raising only `slurm.nodes` of a running job, as docs/clusters.md suggested, prints "added nothing".

## Cause

`workers` is the site's total, which `slurm.nodes` divides, and running workers cannot move. The job stored the new
value without applying it.

## Fix

The command is refused with status 2, and says to raise `workers` too. With `workers = "auto"`, more nodes add workers
as before. The documentation distinguishes the two.

## Cost

None.
