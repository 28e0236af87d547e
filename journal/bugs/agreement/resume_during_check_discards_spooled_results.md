# Resume during check discards spooled results

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/resume_during_check_discards_spooled_results.sh`.

## Symptom

A run whose workers are at a remote site is resumed from a shell with one more variable. While one worker repeats a
saved unit, the site is cut off, and it spools its results. The user stops the job, and resumes it from the same shell.
CONTROL=1 heals the cut without the stop.

Expected: the spooled results are saved, as in release 0.3.0: the code, files and variables are the same, and agree.

Observed: none is saved, and the units are computed again.

## Cause

InvalidateHeldResults makes every result of a context with a pending check stale at each launch, also if that launch has
the same context and can finish the check.

## Fix

Held results become stale only if the context had changed files or had failed, since only then can the user have
corrected it without changing its id.

## Cost

None.
