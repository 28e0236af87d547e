# Return level exceeds total rate

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/return_level_exceeds_total_rate.sh`.

## Symptom

Events with 0.017 per year in all gave a 2-year depth.

## Cause

The search stopped at the least value, whatever the total rate.

## Fix

Below a total of 1/period, the level is `missing_as`, or missing.

## Cost

None.
