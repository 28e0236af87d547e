# Limit retires replica of unaccepted launch

Class: other. Found by: a trial (replicas).
Test: `tests/cases/bugs/takeover/limit_retires_replica_of_unaccepted_launch.sh`.

## Symptom

With a limit, a cancelled launch that no master has accepted retires the only reachable replica with the results.

## Cause

The launcher took the state `complete` for acceptance, which a queued limit can also cause.

## Fix

It needs a running master, or the exit status 0 or 1 of this launch.

## Cost

None.
