# A partial that waits for a member blocks the fold that would make room for it

Class: hang. Found by: `StudyPlannerTest.BoundsTheReplacementsOfVaryingMembersInSmallStores`, seed 4, once members were admitted in another order. It was not seen on real processes.

## Symptom

After a retry in full stores, the study neither runs nor stops.

## Cause

A site without room for another partial first sends those that it has. A partial with a member that runs again cannot be sent, and that member waited for room.

## Fix

Such a partial counts as data that stays, so the fold tries anyway (`FoldPlanner::SummaryPlanner::AddStoreUse`).

## Cost

None.
