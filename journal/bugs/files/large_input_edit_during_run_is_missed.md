# Large input edit during run is missed

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/large_input_edit_during_run_is_missed.sh`.

## Symptom

A terrain file above 1 GiB (sparse here) is corrected in place while the job runs, by a tool that preserves its
modification time. No member has the file open then.

Expected: every result has the first version's value, or the job has a nonzero status.

Observed: status 0, with results from both versions.

## Cause

The contents of a file above 1 GiB are not hashed. Its change time is a listing, which is compared at the next launch.

## Fix

That of marker_created_during_run_is_missed: the change causes a check of a saved unit, unless units have side effects.

## Cost

One execution of a unit for each such change.
