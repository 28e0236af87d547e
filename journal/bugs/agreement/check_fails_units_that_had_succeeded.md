# Check fails units that had succeeded

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/check_fails_units_that_had_succeeded.sh`.

## Symptom

Each member makes its own directory on its site's file system with a plain `mkdir`, and leaves a file there. Both sites
have the same script. Only their environment variables differ, as at any ssh site. No fault occurs. CONTROL=1 gives both
sites one file system, so that the peer's execution fails.

Expected: status 0 and 40 saved members, with a warning that the site was not checked.

Observed: three members that had succeeded at the second site end as failed, and the run has status 1.

## Cause

ContextChecker::HandleResult clears HeldUnit::has_run_again only if the peer's execution fails. Here the peer succeeds
on its own file system, and the repetition in the checked context fails. ReleaseHeldUnit then discards the valid held
result of a unit that can no longer run at either site.

## Fix

If any repetition of a held unit fails, its first result is saved.

## Cost

Not measured.
