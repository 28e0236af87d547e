# Added check that writes stderr is refused

Class: other. Found by: work on the code (master).
Test: `tests/cases/bugs/revisions/added_check_that_writes_stderr_is_refused.sh`.

## Symptom

The user adds a --check to a finished table run. Every result passes it, but it prints a warning to standard error.

Expected: status 0, with the saved results.

Observed: status 2. The saved results are kept.

## Cause

On saved results, a check that writes to its standard error counts as failed, because it finds only its scripts and the
unit's saved files.

## Fix

[Observed or declared](../../observed_or_declared.md): the check is traced. Its exit status decides, unless it lists its directory or misses a file there.

## Cost

None.
