# Summary rounds large integers before adding

Class: wrong answer. Found by: the review of release 0.5.0.
Test: `tests/cases/bugs/summaries/summary_rounds_large_integers_before_adding.sh`.

## Symptom

The sum of 2^53 + 1 and -2^53 was 0.

## Cause

Each value became a double first.

## Fix

An integer that no double has exactly is refused.

## Cost

One more pass over 64-bit integers. A `long double` is still rounded first: refusing it would stop ordinary summaries, and exact folds would
need a second plane for each value.
