# Upgrade makes repeated recompute discard results

Class: lost data. Found by: a trial (revisions and the site check).
Test: `test_recompute_discards_a_first_revision_only_if_the_option_is_new` in `tests/test_released_state.py`.

## Symptom

A user's run script has had --recompute since the job's first start, with release 0.3.0. After the upgrade, the user
repeats it with the same files and variables.

Expected: nothing is computed again, as when release 0.3.0 repeats the command.

Observed: "continuing as revision 2", and all saved results are discarded.

## Cause

RevisionChecker::IsRecomputedRevision recognizes a log of release 0.3.0 only if GetRevision() > 1.

## Fix

A first revision without the record counts as recomputed if it began with changes accepted, and the previous launch had
--recompute.

## Cost

None measured.
