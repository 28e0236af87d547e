# Hang check counts its own scan

Class: crash or hang. Found by: work on the code (sites).
Test: `WorkerNodeTest.ProcessorTimeExcludesItsOwnMeasurement`.

## Symptom

On a host with many processes, a hung member with side effects was never ended.
`test_hung_member_with_side_effects_is_ended_and_never_copied` failed there.

## Cause

The check scans all of `/proc`, and counted the time of that scan as the unit's. The limit can be 25 ms.

## Fix

The measuring thread's time is left out.

## Cost

None.
