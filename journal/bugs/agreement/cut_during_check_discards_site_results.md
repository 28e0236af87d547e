# Cut during check discards site results

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/cut_during_check_discards_site_results.sh`.

## Symptom

A run whose workers are at a remote site is resumed from a shell with one more variable. While one worker repeats a
saved unit, the site is cut off for 36 s, and one of its two gateways is killed. The site computes through the cut.
CONTROL=1 leaves out the variable.

Expected: the results of the cut are saved after it, as in release 0.3.0, since the site agrees.

Observed: the master discards them all, and the units are computed again. The cut alone does that in some runs.

## Cause

ContextChecker::CheckBatch returns kDiscard once a stage is overdue, and counts the time of the cut. The site's backlog
arrives before the answer. MasterNode likewise discards a backlog beyond kMaxHeldSize.

## Fix

A stage's time starts again while its site is silent or has no session.

## Cost

None.
