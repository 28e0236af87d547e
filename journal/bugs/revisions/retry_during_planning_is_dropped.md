# Retry during planning is dropped

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/retry_during_planning_is_dropped.sh`.

## Symptom

While plan_next_round of a C calibration runs, the user retries a saved unit of the round that has just ended.

Expected: the unit is computed again, or `retry` fails or asks for --yes.

Observed: `retry` prints "1 saved and 0 failed units will run again" with status 0. The unit keeps its result, and the
run has status 0. Only the job's log says "1 units are not retried".

## Cause

ConfirmRetry in cli/steering/retry.cc sees no later round, so the request may not discard rounds.
MasterCore::ApplySteering in ensemble/master/master_core.cc defers it until the next round has been added, and PlanRetry
then skips the unit and marks the request as applied.

## Fix

The master applies pending retries before it records an addition. `retry` fails if an addition preceded its request.

## Cost

None measured.
