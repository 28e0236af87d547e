# Manual run on wiped origin recomputes job

Class: lost data. Found by: reviewer, known issues.
Test: `tests/cases/bugs/takeover/manual_run_on_wiped_origin_recomputes_job.sh`.

## Symptom

At a manual site, the origin is lost with its disk, and a replica finishes the job. The repeated commands begin a new run with
status 0, which `--adopt` then prefers.

## Cause

Only replicas that are reached with ssh were asked for a run that awaits its origin.

## Fix

Open. An attempt was undone: idle replicas reported whether a run had gone on after a takeover without its origin, and the launcher
restored such a run if its path and command digest were equal. That passed this case, but also restored a run that its user had
cancelled and removed (cancelled_manual_run_is_restored). No command reaches a stopped manual replica, so the replicas have the same
files in both histories, and the origin has none. See also manual_run_before_replicas_recomputes_job.

To avoid it: add `--adopt`.

## Cost

None.
