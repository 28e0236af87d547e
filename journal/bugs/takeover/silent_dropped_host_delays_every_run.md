# Silent dropped host delays every run

Class: other. Found by: a trial (replicas).
Test: `tests/cases/bugs/takeover/silent_dropped_host_delays_every_run.sh`.

## Symptom

Every run asks a dead, replaced host again, for up to 5 s.

## Cause

The launcher took each new generation for a discard, but every launch begins one.

## Fix

Only the generation of a retry or a new revision counts.

## Cost

None.
