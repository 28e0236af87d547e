# Link bound site holds large backlog

Class: other. Found by: a review (weakened tests).
Test: `PlacementTest.FillsALinkInEitherDirectionWithABoundedBacklog`.

## Symptom

A site whose workers are faster than its link holds more than the 20 MB that the test first allowed.

## Cause

It computes ahead on purpose, so that a link that is slow for a while idles no worker.

## Fix

The first bound contradicts that promise: `AutonomyTest.SlowLinkOrHugeResultIdlesNoWorker` requires 39 MB of results in
40 s, in which its link carries 5 MB. The test keeps the exact bound of the present rule, and the first one with a short
site_autonomy. The backlog is limited by spool_size, and has no acknowledged result.

## Cost

None.
