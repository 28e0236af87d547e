# Negative priority starts first

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/resources/negative_priority_starts_first.sh`.

## Symptom

Rows of priority -1 started before nearly all rows of priority 0.

## Cause

The `ClassPlanner` leased the lower class in advance, and for free cores that had no worker, while the `LeasePlanner` leased the units without a class in small steps.

## Fix

Sites get their whole share of those at once, and until then only the remaining idle workers get a lower priority. `ResourceTest.NegativePriorityStartsAfterTheUnitsWithoutAClass` simulates it.

This is partial: the case still failed in 5 of 80 runs, where a remote site had too small a first share and ran out before a recall. Recalling as soon as a site lacks any of its share made that 18 of 60, and was not kept.

## Cost

With a negative priority, a wrong share is corrected by recalls only.
