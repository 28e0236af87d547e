# Rare random event refuses equal site

Class: false refusal. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/rare_random_event_refuses_equal_site.sh`.

## Symptom

Two sites run one executable. Its result has a peak, and three levees' breach volumes, each 0 apart from a random 1% of
the executions. The second site agrees on a unit without a breach. The master then seeks a unit with one, has it
repeated, gets 0 in every repetition, and ends the run with status 2. Release 0.5.0 completes it.

## Cause

The search for an informative unit selected a rare random outcome, which no repetition had.

## Fix

If the repetition is dry in such a field, a peer and the context both compute the unit anew, and no further unit is
sought for that field.

## Cost

Without a peer, a build that leaves that field dry is accepted. The expected result can still be the rare outcome by
chance, in an estimated 4% of this case's runs, so the case is marked as a race.
