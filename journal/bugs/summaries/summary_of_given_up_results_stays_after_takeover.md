# Summary of given up results stays after takeover

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/summary_of_given_up_results_stays_after_takeover.sh`.

## Symptom

The summary file kept the given-up results.

## Cause

Its checksum had only unit ids, which a takeover uses again.

## Fix

It also has the counts of takeovers and of gaps.

## Cost

Each summary file is written once more after the upgrade.
