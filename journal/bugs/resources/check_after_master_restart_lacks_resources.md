# Check after master restart lacks resources

Class: false refusal. Found by: a trial (history).
Test: `tests/cases/bugs/resources/check_after_master_restart_lacks_resources.sh`.

## Symptom

A study's stage has `cores = 3`. Its master is killed and restarted after some rows are saved, and a site that differs
in a variable then joins. Its check repeats a saved member with 1 core and 1 thread.

## Cause

A new master knew the classes of open units only.

## Fix

Each reference of a study declares its resource class, also at a new master.

## Cost

None.
