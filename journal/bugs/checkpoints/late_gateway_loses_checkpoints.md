# Late gateway loses checkpoints

Class: other. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/checkpoints/late_gateway_loses_checkpoints.sh`.

## Symptom

Four units have 10 s of checkpointed work on the two gateways of a manual site. The job is stopped and resumed, and the
second gateway is started 6 s after the first one and the workers.

Expected: all four units are continued.

Observed: the two whose checkpoints are on the second gateway start from step 0, and the intact files stay unused.

## Cause

CheckpointSession::FetchCheckpoint (ensemble/checkpoint/checkpoint_session.cc) waits for a missing gateway only for
kConnectionSpread (1 s) after the worker's first connection, however much work is at stake. Suspected from the code; in
the control, both gateways start together.

## Fix

An attempt that finds no checkpoint waits for the missing gateways until a third of reissue_timeout after its worker
reached the first.

## Cost

While a gateway is lost, a starting worker's first unit with checkpoints waits up to 10 s by default.
