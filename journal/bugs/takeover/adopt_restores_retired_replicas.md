# Adopt restores retired replicas

Class: wrong answer. Found by: a trial (replicas).
Test: `tests/cases/bugs/takeover/adopt_restores_retired_replicas.sh`.

## Symptom

Both replica hosts are replaced, and every row is retried. After the loss of the output directory, `--adopt` with the old configuration
restores the discarded results with status 0.

## Cause

`RestoreRun` ignored the marker `run/retired`.

## Fix

If the latest copy that it finds is retired, `--adopt` has status 2, and a launch without it restores nothing.

## Cost

None.
