# Pool accepts differing site while data file changes

Class: wrong answer. Found by: tester, last repairs.
Test: `tests/cases/bugs/repairs/pool_accepts_differing_site_while_data_file_changes.sh`.

## Symptom

A script rewrites forcing.txt before each call of its Pool, which is allowed. A call has two units. The site "away"
starts after 33 calls, as after a queue wait, and has a $ROUGHNESS that multiplies its results by 7. The file is
rewritten before the master selects a unit (LoggedInputs::HasChangedFile), or during its check. The script ends with
status 0 and wrong values, and with no warning or one that says "may be harmless".

Expected: a refusal.

## Cause

A Pool's saved units were no reference once their data file had changed, and no check with a peer ended between two
rewrites.

## Fix

That rule is undone, so ../scripts/pool_with_changing_file_cannot_resume_from_other_shell.md is open.

## Cost

None.
