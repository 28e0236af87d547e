# New run discards results of moved directory

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/new_run_discards_results_of_moved_directory.sh`.

## Symptom

The master's host dies, and a replica finishes the job. On the returned host, the user renames ./out to ./first, and
runs the next experiment in ./out, with --recompute. Then the user repeats the first command on ./first to fetch its
results. CONTROL=1 runs the next experiment in ./second.

Expected: ./first has the 60 results that the replicas had saved.

Observed: those saved after the takeover are gone; ./first silently computes them again, with status 0.

## Cause

RestoreRun gives the new ./out the first run, whatever its command, and --recompute discards the results on the
replicas. ./first then counts as a copy of ./out (FindOriginalDirectory).

## Fix

A run is restored without --adopt only for the same arguments, and --accept-changes and --recompute are then refused.

## Cost

None measured.
