# Unobserved conflict by rename is missed

Class: wrong answer. Found by: a trial (member files).
Test: `tests/cases/bugs/files/unobserved_conflict_by_rename_is_missed.sh`.

## Symptom

With observe = false, members put their parameter into one shared file with sed -i, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: Other form of conflict_without_observer_is_missed: with sed -i, status 0 and 26 of 40 results are another
member's. docs/files.md makes no promise without the observer, so README's known issue must stay if this is not fixed.

## Cause

Only the observer finds conflicts between units.

## Fix

[Observed or declared](../../observed_or_declared.md): the run is refused until the user declares the files of its units.

## Cost

None.
