# Marker created during run is missed

Class: wrong answer. Found by: work on the code (members).
Test: `tests/cases/bugs/files/marker_created_during_run_is_missed.sh`.

## Symptom

The model opens a levee if a marker file exists. The user creates it while the job runs.

Expected: every result is that without the marker, or the job has a nonzero status.

Observed: status 0, with results from both states.

## Cause

The existence of a path that units only test is a listing, which is compared at the next launch.

## Fix

A worker reports a listing again when something outside the job has changed it, with the time of the change. The master
then holds the site's results and repeats a saved unit, as a resume does. It stops for a path whose changes had no
effect three times.

If units have side effects, none can be repeated, and the change is not checked. Nor is a mere change of size,
as of a growing log.

## Cost

One execution of a unit for each such change. The tracer looks up each path that a unit tests, not only the first time.
