# Replica site discards intact fields of local site

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/replica_site_discards_intact_fields_of_local_site.sh`.

## Symptom

At a replica site, `retry --lost-fields` discards the results of the master's local site.

## Cause

A local site had no location and no error, which counted as a loss.

## Fix

A local store has a host, and only that host, or one that sees the same directory, can call a field lost.

## Cost

None.
