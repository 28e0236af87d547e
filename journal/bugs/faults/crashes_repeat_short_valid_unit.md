# Crashes repeat short valid unit

Class: other. Found by: work on the code (sites).
Test: `FailureTest.ShortUnitIsNotRepeatedForEachCrashOfAnother`, and the simulator's seed 3053278.

## Symptom

K70. Among units of 1 ms of which every fifth crashes, a valid one ran 33 times before it was saved.

## Cause

Its result waited in the worker's open batch, and died with the next crash.

Seed 3053278 at ae56b4e has another cause. A trace shows that its unit was saved already, and ran as the canary that
confirms each bad unit's failure. That is as promised.

## Fix

The result of a re-issued unit leaves within 1 ms. No valid unit of the test runs more than twice before it is saved.

## Cost

Re-issued units of under 100 ms have more and smaller batches.
