# Varying integer hides differing site

Class: wrong answer. Found by: a trial (core and histories).
Test: `tests/cases/bugs/agreement/varying_integer_hides_differing_site.sh`.

## Symptom

A member saves a deterministic count of flooded cells, and a random attempt_id. A variable doubles the count at site
away.

Expected: status 2, as when the count is the only column.

Observed: A site doubles a deterministic integer column; because another integer column varies (an attempt id), the
status is 0 with 28 of 60 wrong results, and the warning calls 100% 'rounding'. 0.3.0 gives status 2.

## Cause

fe47556e: Reproduction::AssessDifferences excuses every discrete field once has_random_outcome; only
internals/contexts.md says so.

## Fix

A random field excuses only fields that may repeat by chance: words, integers up to 10, and those that are zero on one
side.

## Cost

None.
