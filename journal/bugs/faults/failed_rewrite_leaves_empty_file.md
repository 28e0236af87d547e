# Failed rewrite leaves empty file

Class: lost data. Found by: a trial (replicas).
Test: `tests/cases/bugs/faults/failed_rewrite_leaves_empty_file.sh`.

## Symptom

The resume runs a saved member again to complete its file, but a licence server is away. The run has status 0, the file stays
empty, and a further resume does nothing.

## Cause

The master took a unit that its site had given up for finished.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: The log keeps such a unit, so each resume tries again. Until one succeeds, `run`, `export` and `verify` warn. The status stays 0.

## Cost

None.
