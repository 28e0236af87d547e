# Cache directory edit during run is missed

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/cache_directory_edit_during_run_is_missed.sh`.

## Symptom

The model reads a data set below ~/.cache, where download tools keep them. It is updated while the job runs.

Expected: every result has the first version's value, or the job has a nonzero status.

Observed: status 0, with results from both versions.

## Cause

A file below `~/.cache` is a listing, which is compared at the next launch.

## Fix

That of marker_created_during_run_is_missed: the change causes a check of a saved unit, unless units have side effects.

## Cost

One execution of a unit for each such change.
