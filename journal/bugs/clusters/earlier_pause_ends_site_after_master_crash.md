# Earlier pause ends site after master crash

Class: other. Found by: a trial (checkpoints).
Test: `tests/cases/bugs/clusters/earlier_pause_ends_site_after_master_crash.sh`.

## Symptom

A site's only host is paused, and delivers results again. After a crash of the master's host it exits with status 3.

## Cause

A fix of `suspended_site_outlives_job` took any suspension shortly before the master's loss for a missed end.

## Fix

That fix is undone.

## Cost

`suspended_site_outlives_job` is open again.
