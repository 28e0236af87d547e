# `unit_timeout` fails the fold of a summary

Class: other. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/summaries/unit_timeout_fails_fold.sh`.

## Symptom

A fold of large grids outlasted a timeout that suited the model. The run ended without its summary.

## Cause

The worker applied `unit_timeout` to every unit.

## Fix

A unit of a study that is no row runs without timeouts.

## Cost

A fold that hangs is only copied, as any unit without `unit_timeout`.
