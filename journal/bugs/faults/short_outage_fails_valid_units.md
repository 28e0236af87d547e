# Short outage fails valid units

Class: other. Found by: a trial (known bugs).
Test: `tests/cases/bugs/faults/short_outage_fails_valid_units.sh`.

## Symptom

With max_attempts = 1, a file server is away for 1 s. Every member that needs it in that time fails, and each worker's
next member succeeds.

Expected: status 0, and every member is saved.

Observed: status 1, and one valid member of each worker has failed.

## Cause

ensemble/site/site_dispatcher_failures.cc confirms a failure by the worker's next success, without repeating the unit.

## Fix

K61. Two failures in a row, of one worker or at one site, may be an outage. With max_attempts = 1, the first
failures that await confirmation then count toward nothing, and those units run again after a success
(`FailureTest.SingleAttemptIsNotLostToAShortOutage`).

A fault that hits exactly one attempt is a failed attempt, which is what max_attempts = 1 asks to record. A unit that is
killed twelve times must fail too, or one that exhausts the memory would never end
(`FailureTest.UnitThatIsAlwaysKilledRunsAndFailsLast`).

## Cost

With max_attempts = 1, bad units that fail one after the other run twice.
