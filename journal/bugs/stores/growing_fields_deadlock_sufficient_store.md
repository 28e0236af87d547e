# Growing fields deadlock a sufficient store

Class: false stop. Found by: an independent tester.
Test: `tests/cases/bugs/stores/growing_fields_deadlock_sufficient_store.sh`, and `StudyPlacementTest.LateRowsGiveWayWhenTheirFieldsHaveFilledTheStore`.

## Symptom

The last rows of a table store a thousand times as much as the first. They fill the store, no reader can store its result, and the run stops with status 1.

## Cause

Each member reserved the mean of all earlier results, and nothing could take space back from a member that had it.

## Fix

The estimate follows the latest results. If the store fills anyway, the planner withdraws the provisional results of the last rows, until the readers have their
headroom ([design](../../random-studies.md)).

## Cost

Evicted members run again. A store that is really too small loses up to its headroom of results before the run stops.
