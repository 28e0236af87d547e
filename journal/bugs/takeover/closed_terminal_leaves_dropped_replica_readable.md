# Closed terminal leaves dropped replica readable

Class: wrong answer. Found by: a trial (replicas).
Test: `tests/cases/bugs/takeover/closed_terminal_leaves_dropped_replica_readable.sh`.

## Symptom

The terminal is closed while a launch waits for a new replica's host. The replaced host later exports discarded results.

## Cause

A fix had moved all retirement to the time when the foreground command sees the master accept the launch.

## Fix

If the log is known to be the latest, the launcher retires replicas before it starts the supervisor, as it did before.

## Cost

None.
