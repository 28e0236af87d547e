# Added check skips limited units

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/added_check_skips_limited_units.sh`.

## Symptom

A finished table run gets `metacomm limit 4`, is resumed with an added --check, and gets `limit --undo`. The saved
result of unit 6 does not pass that check.

Expected: a run with the check is refused, or unit 6 does not stay saved.

Observed: both runs with the check have status 0, and unit 6 is exported as saved with the output "DIVERGED".

## Cause

FindRejectedResults in cli/launch/saved_result_check.cc reads the log through a reader, which hides the units from the
limit on. InstallTableJob then stores the check in table.bin, so no later run counts it as added.

## Fix

The launcher and `retry` read the log with UnitScope::kAll, which ignores the limit.

## Cost

None measured.
