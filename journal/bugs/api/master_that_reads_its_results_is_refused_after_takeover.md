# Master that reads its results is refused after takeover

Class: false stop. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/api/master_that_reads_its_results_is_refused_after_takeover.sh`.

## Symptom

A program that reads its own results could not be resumed after a takeover.

## Cause

A replica's master logged the original output directory as an input.

## Fix

That directory is exempt on every holder.

## Cost

None.
