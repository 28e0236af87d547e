# Long outage without canary fails valid units

Class: other. Found by: developer, master.
Test: `tests/cases/bugs/faults/long_outage_without_canary_fails_valid_units.sh`.

## Symptom

Members are not observed, or have side effects. A file server is away for longer than the job has run. The remaining members
fail, and the run has status 1. Release 0.3.0 stalled an unobserved job instead.

## Cause

Such a job has no canary, since a saved unit must not run again (unobserved_saved_unit_runs_as_canary.md). After a wait of at
most 10 minutes, every failure counted, and was final even if the outage then ended.

## Fix

Two parts are fixed:

- These failures are provisional until no unit has an attempt left. A success gives each unit its attempts again
  (`FailureTest.OutageThatEndsBeforeTheLastAttemptFailsNoUnitWithSideEffects`).
- If more than one wave remains, the wait may grow to `stall_timeout`, where a job with a canary stops too
  (`FailureTest.OutageWithinTheStallTimeoutFailsNoUnitOfALongJobWithSideEffects`).

Open: an outage that outlasts the wait and all attempts. Until it ends, this script and
unobserved_saved_unit_runs_as_canary.sh give the same observations: six units succeed, and all others fail. That job must end
with failures, and without repeating a saved unit. Only a unit that is known to succeed could tell them apart. Keeping one
unsaved throughout the job would withhold a result that a Python script or `handle_result` may be waiting for, so it was not tried.

To avoid it: `metacomm retry` runs the failed units again.

## Cost

In such a job, the failures of its last units appear together. If more than one wave of them is bad, the job waits for as long
as it has run, up to `stall_timeout` instead of 10 minutes. If one of them succeeds after a failure, the others run up to
`max_attempts` more times.
