# Manual run before replicas recomputes job

Class: lost data. Found by: reviewer, known issues.
Test: `tests/cases/bugs/takeover/manual_run_before_replicas_recomputes_job.sh`.

## Symptom

As manual_run_on_wiped_origin_recomputes_job, but the replicas are started after the master's host. A new run computes every
unit again. The replicas keep the old log in its own directory.

## Cause

The run id is chosen before any replica answers, and gateways and replicas serve the first run that they meet until they exit.

## Fix

Open. With the attempt of manual_run_on_wiped_origin_recomputes_job, a launcher that waits for a replica without a timeout passes this case, and was undone. It broke a first run whose other hosts
still wait in a batch queue: `status` did not name the missing replicas, and neither `cancel` nor SIGTERM ended the command. With
`run --job`, no other site would start meanwhile.

To avoid it: add `--adopt`.

## Cost

None.
