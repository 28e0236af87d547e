# Replica host takes fields of local site for lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/replica_host_takes_fields_of_local_site_for_lost.sh`.

## Symptom

On a replica's host, `retry --lost-fields` discards the results of a local site.

## Cause

A local site had no location and no error, which counted as a loss.

## Fix

A local store has a host, and only that host, or one that sees the same directory, can call a field lost.

## Cost

None.
