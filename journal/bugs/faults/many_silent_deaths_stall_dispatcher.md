# Many silent deaths stall dispatcher

Class: crash or hang. Found by: work on the code (a run with 102,400 workers).
Test: `SiteDispatcherTest.DeathsOfOneHostTakeLessProcessorTimeThanTheStartOfTheSite`.

## Symptom

K73. After a power loss on 2,560 workers, the dispatcher stalled, and half of the re-issues missed their bound.

## Cause

Each silent death searched all workers for a copy of its units. In the test, 2,560 deaths among 102,400 workers took 29
s of processor time.

## Fix

The dispatcher searches only for units that it has queued a second time. The whole test takes 0.3 s. The real run was
not repeated.

## Cost

None.
