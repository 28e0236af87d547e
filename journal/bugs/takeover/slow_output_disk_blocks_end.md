# Slow output disk blocks end

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/slow_output_disk_blocks_end.sh`.

## Symptom

With 3 s for each sync at the origin, a moved master never ended.

## Cause

It waited until the origin had the latest commit, which each heartbeat advanced.

## Fix

It waits for the position of the last outcome.

## Cost

None.
