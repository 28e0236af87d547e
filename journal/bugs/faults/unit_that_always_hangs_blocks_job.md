# Unit that always hangs blocks job

Class: crash or hang. Found by: a review (known bugs).
Test: `FailureTest.UnitTimeoutFailsAUnitThatAlwaysHangs`, `CopyTest.CopyThatHangsTooKeepsNoQueuedUnitWaiting`.

## Symptom

K49. Without unit_timeout, a job with a unit that hangs on every worker never ends.

## Cause

Nothing tells such a unit from a correct one that is a thousand times as long as the others
(`CopyTest.EachFurtherCopyWaitsTwiceAsLong`), or that waits for a licence.

## Fix

Inherent: any default timeout would fail good units. The other units finish, and the status names the unit and the
remedy. docs/fault-tolerance.md has that row again.

## Cost

None.
