# Skipped rows are omitted without missing as

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/skipped_rows_are_omitted_without_missing_as.sh`.

## Symptom

Skipped years turned a flood probability of 0.2 into 1.

## Cause

They were left out without `missing_as`.

## Fix

`SummaryMembers` refuses them, as a missing cell is refused.

## Cost

Rows that a condition on a result skips are refused only when the summary is written. With `store=temporary`, the added key repeats the
members.
