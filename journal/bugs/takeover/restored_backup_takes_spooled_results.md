# Restored backup takes spooled results

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/restored_backup_takes_spooled_results.sh`.

## Symptom

The user backs up a finished table run without replicas, and appends rows. The master's host dies meanwhile, with its
disk. The user restores the backup, runs `recover`, and appends other rows.

Expected: every exported row has the result of its own parameters.

Observed: status 0 and `verify` says OK, but rows of the second table have results of the first one.

## Cause

DiscardDependentOutcomes in ensemble/master/loss_recovery.cc begins no generation after a loss if the log has no gap and
the job no rounds. The gateways' spools and stored inputs of the lost rows are then still valid, although their unit ids
now have other inputs.

## Fix

Each launch begins a generation that discards the units beyond the log's count, and those without an input hash or an
outcome. Generation ids include the log's chained hash, so those of a lost launch are unknown, and their results stale.

## Cost

One record per launch.
