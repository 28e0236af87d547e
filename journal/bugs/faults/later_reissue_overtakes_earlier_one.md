# Later reissue overtakes earlier one

Class: other. Found by: work on the code (job simulator).
Test: `WorkerNodeTest.StartsReissuedUnitsFirstAndInTheOrderOfTheirArrival`, and the simulator's seeds 3058800 and
3094060.

## Symptom

K69. After several deaths within 0.4 s, a prefetched unit started later than the re-issue bound.

## Cause

The check was right. A worker put each urgent assignment at the front of its queue, so the next ones overtook a
re-issued unit for as long as the site had any.

## Fix

An urgent assignment follows the earlier urgent ones. Both seeds fail at ae56b4e, and pass there with only this change.

## Cost

None.
