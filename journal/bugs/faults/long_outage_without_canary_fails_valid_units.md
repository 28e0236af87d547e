# Long outage without canary fails valid units

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/faults/long_outage_without_canary_fails_valid_units.sh`.

## Symptom

Members are not observed, or have side effects. A file server is away for longer than the job has run. The remaining members
fail, and the run has status 1. Release 0.3.0 stalled an unobserved job instead.

## Cause

Such a job has no canary, since a saved unit must not run again (unobserved_saved_unit_runs_as_canary.md). After a wait of at
most 10 minutes, every failure counted, and was final even if the outage then ended.

## Fix

[Observed or declared](../../observed_or_declared.md): units that are declared to have no side effects get a canary. With side effects, the job still ends with status 1.

## Cost

In such a job, the failures of its last units appear together. If more than one wave of them is bad, the job waits for as long
as it has run, up to `stall_timeout` instead of 10 minutes. If one of them succeeds after a failure, the others run up to
`max_attempts` more times.
