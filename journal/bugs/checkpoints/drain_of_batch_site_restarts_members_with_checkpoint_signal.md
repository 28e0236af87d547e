# Drain of batch site restarts members with checkpoint signal

Class: other. Found by: independent test of the operator's commands.
Test: `tests/cases/bugs/checkpoints/drain_of_batch_site_restarts_members_with_checkpoint_signal.sh`.

## Symptom

A drain of a batch site stops its members with their checkpoint signal, and another site starts them again from the beginning.

## Cause

A release sends SIGTERM to the workers, and a drain released the allocation at once.

## Fix

A drain releases an allocation once it has no running unit.

## Cost

None.
