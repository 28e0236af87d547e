# Limit undo loses checkpoints

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/limit_undo_loses_checkpoints.sh`.

## Symptom

While unit 0 runs, `metacomm limit 1` is given and undone. The unit stores checkpoints for 4 s more, and its worker is
then killed.

Expected: the next attempt continues unit 0.

Observed: it starts from step 0, although the gateway has a checkpoint that is less than a second old.

## Cause

CheckpointSession::GetKey (ensemble/checkpoint/checkpoint_session.cc) uses the job's generation, which
MasterNode::RestoreUnits advances although it discards nothing. A running attempt keeps saving under the old key.
Suspected from the code; a `retry` of any other unit has the same effect.

## Fix

A checkpoint's key has the latest generation that discarded its unit, from the description's DiscardHistory. A gateway
offers a checkpoint of that generation or a later one, so those of release 0.3.0 stay valid. Also tested by
CheckpointIndexTest.

## Cost

Protocol version 4. A full store no longer frees the checkpoints of earlier generations at once.
