# Rerun reports released input as damaged

Class: other promise. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/studies/rerun_reports_released_input_as_damaged.sh`.

## Symptom

`rerun` called a deleted temporary input damaged.

## Cause

The store's message had no context.

## Fix

It names the field, and `store=temporary`.

## Cost

None.
