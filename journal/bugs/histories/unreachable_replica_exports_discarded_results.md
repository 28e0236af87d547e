# Unreachable replica exports discarded results

Class: wrong answer. Found by: developer, result log.
Test: `tests/cases/bugs/histories/unreachable_replica_exports_discarded_results.sh`.

## Symptom

A replica's host is replaced while it is down, and every row is retried. Once it is back, an export of the output path there
gives the discarded results, with status 0 and a notice that they may be outdated.

## Cause

The launch could not mark the replica as retired, and that host does not see the output directory. No launch reaches a
dropped host of a manual site either.

## Fix

Open. That host has the same files as after the loss of every other holder, when the export must succeed.
