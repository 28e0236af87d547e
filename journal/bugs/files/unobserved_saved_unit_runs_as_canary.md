# Unobserved saved unit runs as canary

Class: lost data. Found by: work on the code (master).
Test: `tests/cases/bugs/files/unobserved_saved_unit_runs_as_canary.sh`.

## Symptom

Unobserved members each write their own report, and some members always fail. Saved members ran two more times, and
rewrote their reports.

## Cause

Only observed side effects turned canaries off.

## Fix

An unobserved site has no canary, unless an observed site has shown that units have no side effects.

## Cost

Such a site attributes failures as a job with side effects does, so an outage can fail units.
