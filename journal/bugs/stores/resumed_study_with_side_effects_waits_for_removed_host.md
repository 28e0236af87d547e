# A stage with side effects waits forever for the store of a removed host

Class: crash or hang. Found by: a tester after release 0.5.0.
Test: `tests/cases/bugs/stores/resumed_study_with_side_effects_waits_for_removed_host.sh`.

## Symptom

A cancelled study was resumed without the host that had its temporary data. The run never ended.

## Cause

A stage with side effects has no repetition, so readers tried the unavailable blob again without a limit.

## Fix

After `PlannerSite::unavailability_timeout`, the provisional result is withdrawn and its member runs again.

## Cost

None known.
