# Cut throttles workers with large results

Class: other. Found by: a trial (time bounds and limits).
Test: `tests/cases/bugs/faults/cut_throttles_workers_with_large_results.sh`.

## Symptom

With results of 1 MB, a cut-off site ran at 12% of its speed.

## Cause

A worker stops at 1.5 MiB that are not spooled, and each batch waited 2 s for the spool.

## Fix

Behind a batch that has waited for 2 s, each 512 KiB are spooled at once. `ResultRelayTest.SpoolsLargeResultsAtOnceBehindOneThatHasWaited` tests it.

## Cost

More and smaller writes to the spool while a backlog is older than 2 s.
