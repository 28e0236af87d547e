# Slow hard linked backup is unreadable

Class: lost data. Found by: a trial (replicas).
Test: `tests/cases/bugs/takeover/slow_hard_linked_backup_is_unreadable.sh`.

## Symptom

With 30 ms for each link, about half of the `cp -al` copies of a running job export nothing.

## Cause

The writer began a new segment as soon as the last one was linked, and wrote its end to `commit`, which cp linked later.

## Fix

The change was undone; see hard_linked_copy_of_running_job_follows_original.

## Cost

None.
