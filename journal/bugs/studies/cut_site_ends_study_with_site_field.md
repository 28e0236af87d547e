# Cut site ends a study with a site field

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/cut_site_ends_study_with_site_field.sh`.

## Symptom

A cut ended the run with "the stored data is lost", although the data was intact.

## Cause

A site that had been silent for `reissue_timeout` got the state of an abandoned one.

## Fix

It is suspected. Its work is repeated elsewhere, but no stop reason applies before `site_autonomy`.

## Cost

A study that really cannot go on without a destroyed site waits until it is abandoned, or for `site_autonomy`.
