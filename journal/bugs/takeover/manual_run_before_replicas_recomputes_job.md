# Manual run before replicas recomputes job

Class: lost data. Found by: a review (known issues).
Test: `tests/cases/bugs/takeover/manual_run_before_replicas_recomputes_job.sh`.

## Symptom

As manual_run_on_wiped_origin_recomputes_job, but the replicas are started after the master's host. A new run computes every
unit again. The replicas keep the old log in its own directory.

## Cause

The run id is chosen before any replica answers, and gateways and replicas serve the first run that they meet until they exit.

## Fix

A new run is provisional until the replicas have answered, and the launcher starts again with the run that awaits it
(../../outdated-copies.md). A launcher that waited for them instead had been undone: it had no status, and ignored `cancel`.

## Cost

None.
