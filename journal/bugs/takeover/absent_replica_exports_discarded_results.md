# Absent replica exports discarded results

Class: wrong answer. Found by: work on the code (result log).
Test: `tests/cases/bugs/takeover/absent_replica_exports_discarded_results.sh`.

## Symptom

A replica's host is replaced while it is down, and stays down while every row is retried. Once it is back, an export of the output
path there gives the discarded results, with status 0 and a notice that they may be outdated.

## Cause

No launch could mark the replica as retired. No launch reaches a dropped host of a manual site either.

## Fix

A stopped replica asks the other holders for their outlines, and refuses if one outdates it or none answers
(../../outdated-copies.md). An earlier analysis had called this impossible, because it overlooked ssh.

## Cost

None.
