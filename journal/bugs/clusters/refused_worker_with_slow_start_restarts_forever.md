# Refused worker with slow start restarts forever

Class: hang. Found by: the review of release 0.5.0 (K38), and a test of bad input on a loaded host.
Test: `tests/cases/bugs/clusters/refused_worker_with_slow_start_restarts_forever.sh`.

## Symptom

`metacomm worker` with a wrong secret restarted its program for as long as the job ran.

## Cause

The refusal set no exit reason, and a lifetime of 2 s counted as a successful start.

## Fix

A worker that every gateway refuses records `ExitReason::kRejected`.

## Cost

Such a worker gives up at its first refusal, and no longer after a few quick restarts.
