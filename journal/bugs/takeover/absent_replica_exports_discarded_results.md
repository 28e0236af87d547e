# Absent replica exports discarded results

Class: wrong answer. Found by: developer, result log.
Test: `tests/cases/bugs/takeover/absent_replica_exports_discarded_results.sh`.

## Symptom

A replica's host is replaced while it is down, and stays down while every row is retried. Once it is back, an export of the output
path there gives the discarded results, with status 0 and a notice that they may be outdated.

## Cause

No launch could mark the replica as retired. No launch reaches a dropped host of a manual site either.

## Fix

Open, and none is possible. Take two histories in which the host is down from the end of the first run: in one the job is retried
elsewhere, and in the other every other holder is lost. The host has the same files in both, and a stopped job has no process that
it could ask. The export must fail in the first history, and succeed in the second.

## Cost

None.
