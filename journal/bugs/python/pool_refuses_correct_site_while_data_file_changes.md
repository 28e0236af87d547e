# Pool refuses correct site while data file changes

Class: other. Found by: a trial (last repairs).
Test: `tests/cases/bugs/python/pool_refuses_correct_site_while_data_file_changes.sh`.

## Symptom

As pool_accepts_differing_site_while_data_file_changes, but the late site is correct. The file is tested only when the
master selects the unit. The script rewrites it before the repetition reads it, so the site "does not reproduce a saved
result".

Expected: no wrong value, and no refusal.

## Cause

Probably the script rewrites the file before the site's repetition reads it.

## Fix

A late site is checked with a unit that is held, so its call is still open (../../checks-of-open-calls.md).

## Cost

None.
