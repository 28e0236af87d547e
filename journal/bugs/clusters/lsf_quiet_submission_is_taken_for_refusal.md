# Lsf quiet submission is taken for refusal

Class: crash. Found by: comparison with the sources and manuals of the batch systems.
Test: `tests/cases/bugs/clusters/lsf_quiet_submission_is_taken_for_refusal.sh`.

## Symptom

With `BSUB_QUIET`, five accepted jobs count as refusals.

## Cause

`bsub` printed no id, and the list lagged.

## Fix

`bsub` runs without that variable.

## Cost

None.
