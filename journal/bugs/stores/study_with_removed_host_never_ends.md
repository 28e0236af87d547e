# A study waits forever for the store of a removed host

Class: crash or hang. Found by: a tester after release 0.5.0.
Test: `tests/cases/bugs/stores/study_with_removed_host_never_ends.sh`.

## Symptom

Appended rows read a `store=site` field of a stochastic stage, whose host has left the configuration. The run never ended.

## Cause

The store calls such a blob unavailable, not lost. After a restoration had differed, its readers tried it again without a limit.

## Fix

`StudyPlanner::HandleUnavailableField` gives up after `PlannerSite::unavailability_timeout`. The run ends with status 1 and names the store and the `retry`.

## Cost

A store that stays unreadable for `stall_timeout` stops the run.
