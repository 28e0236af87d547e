# Upgraded pool swaps results of equal calls

Class: wrong answer. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/upgraded_pool_swaps_results_of_equal_calls.sh`.

## Symptom

Two equal Pool calls have items that refer to NumPy's global generator. Release 0.3.0 ran the first, and this release the
second. At the next resume, each gets the results of the other.

## Cause

Since cff92059, they are logged under different keys, and `CallMatcher::MatchCalls` tried that of the later call first.

## Fix

In a run of an earlier release, a call claims the earliest logged call of either key.

## Cost

None.
