# Unreachable replica exports discarded results

Class: wrong answer. Found by: work on the code (result log).
Test: `tests/cases/bugs/takeover/unreachable_replica_exports_discarded_results.sh`.

## Symptom

A replica's host is replaced while it is down. It returns, and every row is retried. An export of the output path there
gives the discarded results, with status 0 and a notice that they may be outdated.

## Cause

Only the launch that dropped the replica tried to mark it as retired, and that host does not see the output directory.

## Fix

The record of a dropped replica (replica_dropped_after_takeover_is_not_retired) stays until its host has answered. A launcher asks
it again when results have been discarded. For a host that is still down then, see absent_replica_exports_discarded_results.

## Cost

While such a host is silent, a launch that discards results waits up to 5 s for it.
