# First wave is copied between equal sites

Class: other. Found by: a review (weakened tests).
Test: `PredictionTest.FirstWaveIsNotCopiedBetweenEqualSites`.

## Symptom

With one unit per worker at three equal sites, copies repeated 15% of the work on one seed of ten. The test had
lost its bound of 5%.

## Cause

The first 18 units to end made one site look 20% slower, by chance.

## Fix

No site counts as faster until one unit has ended for every three that run. The test has both its bounds.

## Cost

A long unit at a really slow site is copied once a quarter of the first wave has ended.
