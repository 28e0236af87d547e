# Cut site with side effects stops a study as lost data

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/outages/cut_site_with_side_effects_stops_study_as_lost_data.sh`.

## Symptom

A cut ended the run with "the stored data is lost", for a stage that cannot be repeated.

## Cause

A site that had been silent for `reissue_timeout` got the state of an abandoned one.

## Fix

It is suspected. Its work is repeated elsewhere, but no stop reason applies before `site_autonomy`.

## Cost

A study that really cannot go on without a destroyed site waits until it is abandoned, or for `site_autonomy`.
