# Manual run on wiped origin recomputes job

Class: lost data. Found by: reviewer, known issues.
Test: `tests/cases/bugs/restores/manual_run_on_wiped_origin_recomputes_job.sh`.

## Symptom

At a manual site, the origin is lost with its disk, and a replica finishes the job. The repeated commands begin a new run with
status 0, which `--adopt` then prefers.

## Cause

Only replicas that are reached with ssh were asked for a run that awaits its origin.

## Fix

A replica that serves no run yet reports each run's output path, and whether the run went on after a takeover without its origin.
The launcher restores the latest run of its path if that holds and the command digest is equal. A run without a takeover is not
restored: `cancel` cannot release a stopped manual replica, so a user who removes the directory after a batch job was killed could
never begin again. See also manual_run_before_replicas_recomputes_job.

## Cost

A new run at a manual site waits up to 3 s for a replica to listen.
