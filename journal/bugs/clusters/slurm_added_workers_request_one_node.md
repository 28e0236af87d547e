# Slurm added workers request one node

Class: other. Found by: a trial (launchers).
Test: `tests/cases/bugs/clusters/slurm_added_workers_request_one_node.sh`.

## Symptom

A Slurm site has 2 workers on 2 nodes of 4 processors. While the job runs, `workers` is raised to 8, which fills them,
and the command is repeated. With CONTROL=1, the job has 8 workers from its start.

Expected: the site has 8 workers, as it has with the same file after a resume, or the extension is refused.

Observed: "added 6 workers", but they never start: Slurm is asked again and again for one node with 6 processors.

## Cause

ExtendRun in src/launcher/supervisor/run_extension.cc puts all added workers on max(1, added nodes) nodes, however many
that gives each node.

## Fix

ExtendRun requests enough nodes that none gets more added workers than the new configuration has per node.

## Cost

None measured.
