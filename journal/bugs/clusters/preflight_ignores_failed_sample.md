# Preflight ignores failed sample

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/preflight_ignores_failed_sample.sh`.

## Symptom

`preflight` prints "ok", with status 0, although 24 of its 48 sampled members have failed.

## Cause

`ReadFirstOutcomes` looked only for a failure of unit 0.

## Fix

Any failure in the sample is a problem of the site. The report has the first one and their number. The projection uses
the other sampled units.

## Cost

`preflight` has status 1 for a table in which some sampled members are expected to fail, as `run` has.
