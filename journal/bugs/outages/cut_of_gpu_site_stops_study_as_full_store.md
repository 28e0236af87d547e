# Cut of the GPU site stops a study as a full store

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/outages/cut_of_gpu_site_stops_study_as_full_store.sh`.

## Symptom

A cut of the only site with GPUs ended the run, and asked for a larger `store_size`.

## Cause

A site that had been silent for `reissue_timeout` got the state of an abandoned one.

## Fix

It is suspected. Its work is repeated elsewhere, but no stop reason applies before `site_autonomy`.

## Cost

A study that really cannot go on without a destroyed site waits until it is abandoned, or for `site_autonomy`.
