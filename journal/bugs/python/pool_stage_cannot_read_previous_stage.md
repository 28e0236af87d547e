# Pool stage cannot read previous stage

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/python/pool_stage_cannot_read_previous_stage.sh`.

## Symptom

Each round of a Python calibration has two calls of Pool.map: the first simulates, and writes one file per member; the
second scores each member's file. The calls do not overlap, and the next round uses the same file names. CONTROL=1 puts
the round into the file names.

Expected: the scores of a serial loop, as from release 0.3.0.

Observed: RefusedError in round 2, "a unit has read flow_N.txt without writing it, and other units leave different
contents there".

## Cause

FileRules::FinishOutput calls CompareWithEarlierUnit whatever allows_changes_ is, and a mark has no round. Only
MoveEntry exempts a Pool.

## Fix

In Python, another unit's file counts only if the same function has written it and read it back. Programs with
`plan_next_round` or `handle_result` are exempt.

## Cost

A stale output in such programs is not detected, as in release 0.3.0.
