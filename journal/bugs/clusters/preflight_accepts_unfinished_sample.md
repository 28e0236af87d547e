# Preflight accepts unfinished sample

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/clusters/preflight_accepts_unfinished_sample.sh`.

## Symptom

Half of the sampled members hang. After `--wait`, `preflight` prints `ok` and a projection of 2 s from the others.

## Cause

`RunTrial` reported a timeout only for unit 0.

## Fix

The report counts the sampled units without a result, and gives the time as a lower bound. The status stays 0, since long members
are no fault of a site. If the first members are too long for the trial to await the sample at all, the report says that.

## Cost

None.
