# Slow site with duration column is refused

Class: other. Found by: a trial (site checks and histories).
Test: `tests/cases/bugs/agreement/slow_site_with_duration_column_is_refused.sh`.

## Symptom

Each site's site.cfg has its thread count, so the model is 8 times slower at one of them. The model also reports how
long it has taken, in the column `duration`. The peaks are equal.

Expected: status 0, as in release 0.3.0.

Observed: Sites with their own thread count in site.cfg, and a column `duration` that varies and is 8 times higher at
one: status 2.

## Cause

src/ensemble/context/reproduction.cc, MeasureEffectsOfOtherData (57d33278): any differing data file, also a site's own
settings, is taken for the cause of a varying field's difference; result_text.cc does not know 'duration'.

## Fix

The rule is undone. Other bytes, words beside numbers and varying fields give at most a warning again.

## Cost

../agreement/site_that_changes_noisy_field_is_accepted.md is open again.
