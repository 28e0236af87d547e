# Replica dropped after takeover is not retired

Class: wrong answer. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/takeover/replica_dropped_after_takeover_is_not_retired.sh`.

## Symptom

The master's host is lost, and a replica's host finishes the job. The user replaces a reachable replica host in the next
launch, and later runs another model with --recompute. The replaced host still exports the discarded results.

Expected: the current results, or an error, since ssh reached that host (docs/internals/ownership.md).

Observed: status 0, with the notice that the copy may be outdated.

## Cause

`RetireDroppedReplicas` does nothing while the origin's log may be behind, and the next launch no longer knows the host.

## Fix

A launch records the dropped replicas in `run/dropped_replicas`. It retires them after the launcher's checks if its log is known to be
the latest, and otherwise once its master has accepted it, when a quorum has every saved result. A holder that has served a later
launch is not marked, since a successor on a shared file system has the same directory.

## Cost

In the second case, a launcher that is killed before the acceptance leaves the marking to the next launch.
