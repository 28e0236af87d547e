# Retry site skips limited units

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/retry_site_skips_limited_units.sh`.

## Symptom

Two sites finish a job, and the user looks at its first 4 units with `limit 4`. The user then distrusts site b, gives
`retry --site b`, removes the limit, and resumes.

Expected: no result that site b had saved remains, or `retry` says that it leaves some out.

Observed: every command has status 0 and no warning, and site b's results from unit 4 on are kept.

## Cause

RunRetry in cli/steering/retry.cc intersects the site's units with RunResults' saved_units, from which the limit has
removed them. Plain `retry` and `retry --revision` do include the hidden units.

## Fix

The launcher and `retry` read the log with UnitScope::kAll, which ignores the limit.

## Cost

None measured.
