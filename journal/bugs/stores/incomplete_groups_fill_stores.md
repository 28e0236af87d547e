# Incomplete groups fill the stores

Class: false stop. Found by: the generator of random studies, in the simulator (seeds 10, 22 and 31).
Test: `StudyPlacementTest.UrgentRowsDoNotFillTheStoresWithIncompleteGroups` and `ChainsThatDoNotFitInAdvanceStartAsTheWorkersNeedThem`.

## Symptom

A study whose stores hold many groups stops for lack of room, or runs one member at a time.

## Cause

Priorities, and the sites' preference for long members, began many groups and completed none. The budget counted only a member's own fields, in all stores,
also for a stage that only one site can run.

## Fix

Chains start in advance only while they would all fit. Otherwise the groups that have begun come first ([design](../../random-studies.md)).

## Cost

In such stores, an urgent row waits for the groups that have begun, and a cut-off site has work for a shorter time.
