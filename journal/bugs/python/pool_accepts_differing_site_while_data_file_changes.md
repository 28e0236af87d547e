# Pool accepts differing site while data file changes

Class: wrong answer. Found by: a trial (last repairs).
Test: `tests/cases/bugs/python/pool_accepts_differing_site_while_data_file_changes.sh`.

## Symptom

A script rewrites forcing.txt before each call of its Pool, which is allowed. A call has two units. The site "away"
starts after 33 calls, as after a queue wait, and has a $ROUGHNESS that multiplies its results by 7. The file is
rewritten before the master selects a unit (LoggedInputs::HasChangedFile), or during its check. The script ends with
status 0 and wrong values, and with no warning or one that says "may be harmless".

Expected: a refusal.

## Cause

A check needs one version of the data file for all its executions, and the script rewrites it meanwhile.

## Fix

A late site is checked with a unit that is held, so its call is still open (../../checks-of-open-calls.md).

## Cost

None.
