# Copies of hung unit starve units of lost site

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/copies_of_hung_unit_starve_units_of_lost_site.sh`.

## Symptom

All workers of the remaining site ran a hung member, and the cut-off site's units never started.

## Cause

Waiting copies did not count as starving. The simulator showed a second cause: a site whose executions were all overdue had no idle capacity, so it got no copies at all.

## Fix

A copy that has had no execution at the site counts as waiting, and precedes repeated ones. Each therefore stops at most one other, so long copies cannot stop each other for ever. Such a site gets copies of an unreachable site's units. `SupplyTest.CopiesOfAHungUnitYieldToTheUnitsOfALostSite` simulates 16 timings.

## Cost

A copy that is merely long can be stopped once for each first copy. With classes, `HostPacker` still takes copies in id order.
