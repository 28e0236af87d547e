# Restored backup retires replicas with later results

Class: other. Found by: a trial (histories).
Test: `tests/cases/bugs/takeover/restored_backup_retires_replicas_with_later_results.sh`.

## Symptom

A finished table run is backed up, and then gets 4 more rows with --append. The backup is restored, and resumed with two
other replica hosts. The launcher asks the old replicas, which have a later epoch and table, but takes the backup's
committed end for the latest log. It retires them, and has status 0 with 4 of 8 results. --adopt then refuses the only
copies of the other 4.

Expected: the resume is refused, as with the same hosts (CHANGELOG.md), or --adopt with the old hosts restores all 8
results.

## Cause

Any backup with a committed end counts as the latest log, so its launch retires the replicas that it drops.

## Fix

Only a discard in a log that continues the replica's retires it (../../outdated-copies.md).

## Cost

None.
