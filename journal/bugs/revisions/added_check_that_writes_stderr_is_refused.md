# Added check that writes stderr is refused

Class: other. Found by: developer, master.
Test: `tests/cases/bugs/revisions/added_check_that_writes_stderr_is_refused.sh`.

## Symptom

The user adds a --check to a finished table run. Every result passes it, but it prints a warning to standard error.

Expected: status 0, with the saved results.

Observed: status 2. The saved results are kept.

## Cause

On saved results, a check that writes to its standard error counts as failed, because it finds only its scripts and the
unit's saved files.

## Fix

Open: two checks look alike and need opposite verdicts. `echo deprecated >&2; grep -q done` and
`grep -q done && ! grep -q ERROR model.log`, where `model.log` was not saved, both write a line to standard error and
exit with 0. Both fail on an empty result. Accepting the second would pass results that it has not checked.

To avoid it: add `2>/dev/null` to the check.

## Cost

None.
