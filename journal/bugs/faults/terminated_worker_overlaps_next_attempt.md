# Terminated worker overlaps next attempt

Class: other. Found by: a trial (core and histories).
Test: `tests/cases/bugs/faults/terminated_worker_overlaps_next_attempt.sh`.

## Symptom

Linked units have side effects and checkpoints. The master pauses for a moment, and a worker whose previous result is
not yet acknowledged gets SIGTERM. It returns its unit after the final checkpoint.

Expected: it has stopped computing that unit before another worker continues it.

Observed: A linked worker that gets SIGTERM returns its unit after the final checkpoint, but goes on computing it until
its earlier results are acknowledged or spooled: a unit with side effects runs twice at once (23 of 30 steps with a
paused master; 3 steps once without any pause).

## Cause

WorkerProcess::RetireWorker sends the UnitReturn at once, but Update exits only at WorkerNode::IsDrained, and nothing
stops the compute thread.

## Fix

`WorkerNode::AbandonUnit` returns a unit with side effects only when the earlier results are spooled or saved, so that
the process exits at once. It also serves `unit_timeout`, the hang check and a `retry`, which had the same overlap.
`WorkerNodeTest.ReturnsAnAbandonedUnitWithSideEffectsOnlyWhenItCanExit` covers the timeout.

## Cost

The next attempt waits for that spooling.
