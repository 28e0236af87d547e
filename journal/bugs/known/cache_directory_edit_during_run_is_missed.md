# Cache directory edit during run is missed

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/cache_directory_edit_during_run_is_missed.sh`.

## Symptom

The model reads a data set below ~/.cache, where download tools keep them. It is updated while the job runs.

Expected: every result has the first version's value, or the job has a nonzero status.

Observed: status 0, with results from both versions.

## Cause

A file below `~/.cache` is a listing, which is compared at the next launch.

## Fix

Open: libraries rewrite their caches there during correct runs.

To avoid it: keep data sets outside `~/.cache`, or use `--shared-input`.

## Cost

Unknown.
