# Manual run on wiped origin recomputes job

Class: lost data. Found by: a review (known issues).
Test: `tests/cases/bugs/takeover/manual_run_on_wiped_origin_recomputes_job.sh`.

## Symptom

At a manual site, the origin is lost with its disk, and a replica finishes the job. The repeated commands begin a new run with
status 0, which `--adopt` then prefers.

## Cause

Only replicas that are reached with ssh were asked for a run that awaits its origin.

## Fix

Idle replicas report the runs that await their origin, and the launcher restores one with its path and arguments. `cancel` has status 1
if it cannot tell them, which an earlier attempt had lacked (../../outdated-copies.md).

## Cost

None.
