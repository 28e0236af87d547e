# Random outcome of long unit fails site

Class: other. Found by: a trial (revisions and the site check).
Test: `tests/cases/bugs/agreement/random_outcome_of_long_unit_fails_site.sh`.

## Symptom

A Monte Carlo model seeds itself, takes 5 s, and reports for each of 40 levees whether it has failed. Both sites have
the same script. Only their environment variables differ, as at any ssh site. CONTROL=1 lets a member take 0.1 s.

Expected: status 0, as in release 0.3.0.

Observed: status 2, "site away does not reproduce a saved result", although other fields have varied in the repetition.
A result with one such field is refused in a quarter of all runs.

## Cause

Reproduction::NeedsRepetition stops at kMaxRepetitionTime, 5 s, so a real model is repeated once. Each random integer
that has repeated by chance then fails the site, since a single field now suffices.

## Fix

Integers get at least four repetitions. If one integer field is random, the others only give a warning.

## Cost

Not measured.
