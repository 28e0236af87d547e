# Marker created during run is missed

Class: wrong answer. Found by: developer, members.
Test: `tests/cases/bugs/known/marker_created_during_run_is_missed.sh`.

## Symptom

The model opens a levee if a marker file exists. The user creates it while the job runs.

Expected: every result is that without the marker, or the job has a nonzero status.

Observed: status 0, with results from both states.

## Cause

The existence of a path that units only test is a listing, which is compared at the next launch.

## Fix

Open: units also test for stop files, locks and outputs, which come and go during correct runs.

To avoid it: put the switch into the table, or into a file that the model reads.

## Cost

Unknown.
