# Cancelled manual run is restored

Class: other. Found by: a trial (restarts).
Test: `tests/cases/bugs/takeover/cancelled_manual_run_is_restored.sh`.

## Symptom

After a takeover at a manual site, the user cancels the stopped run and removes its directory. The next run restores it.

## Cause

`cancel` cannot release a stopped manual replica, and a fix restored runs from such replicas.

## Fix

That fix was undone; see manual_run_on_wiped_origin_recomputes_job.

## Cost

None.
