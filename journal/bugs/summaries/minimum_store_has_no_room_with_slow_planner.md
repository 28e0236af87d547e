# A minimum store has no room for a fold with a slow planner

Class: false stop. Found by: the seeded simulation, and then an independent tester (K35).
Test: `tests/cases/bugs/summaries/minimum_store_has_no_room_with_slow_planner.sh`, and eight seeds of `StudyPlacementTest.StoreOfFourPartialsAlwaysHasRoomForAFold`.

## Symptom

Two stages store fields, and the planner is delayed. The fields fill a store of the documented minimum size, no fold has room, and the run stops with status 1.

## Cause

Each stage's open units fitted beside the folds' reserve by themselves. A site with an outdated `StoreLimit` started both queues.

## Fix

The open units of all stages together must leave the reserve free (`StoreBudget::LeavesFoldsRoom`). That is exact for one site. With several, one can still fill
its own reserve, and its folds then move to a site that has room.

## Cost

Shorter queues in tight stores: within the noise in the simulator ([measurements](../../random-studies.md)).
