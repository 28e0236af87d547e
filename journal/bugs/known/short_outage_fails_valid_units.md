# Short outage fails valid units

Class: other. Found by: tester, known bugs.
Test: `tests/cases/bugs/known/short_outage_fails_valid_units.sh`.

## Symptom

With max_attempts = 1, a file server is away for 1 s. Every member that needs it in that time fails, and each worker's
next member succeeds.

Expected: status 0, and every member is saved.

Observed: status 1, and one valid member of each worker has failed.

## Cause

ensemble/site/site_dispatcher_failures.cc confirms a failure by the worker's next success, without repeating the unit.

## Fix

Open.

## Cost

Unknown.
