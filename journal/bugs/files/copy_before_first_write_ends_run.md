# Copy before first write ends run

Class: other. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/copy_before_first_write_ends_run.sh`.

## Symptom

Only a member that floods writes a series, to its own file outside the scratch directory, and prints its sum. That
member is late, and begins to write after 10 s.

Expected: status 0, and every sum is right.

Observed: a copy appends to the same file, which gets 20 lines in place of 10, and the run ends with status 2.

## Cause

Side effects are known only after the first write, and FileRules::CheckConflict in ensemble/observer/file_rules.cc ends
the run after both executions have appended, in place of stopping the second.

## Fix

A descendant is killed before it first appends to a file that a running execution of the same unit has written since
this attempt began, and its attempt is repeated. That write shows that the other execution is alive, so a re-issue after
a death is not affected. A C or Python unit that appends in the worker's own process still ends the run.

## Cost

None.
