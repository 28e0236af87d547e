# Recovered backup loses intact stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/recovered_backup_loses_intact_stored_fields.sh`.

## Symptom

A backup that `recover` has chosen loses its intact fields, with status 0.

## Cause

It is separated like a copy, which named empty stores.

## Fix

A directory that may be a copy gets stores of its own, with hard links to the blobs of the earlier ones, from which it never
deletes ([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system keeps a second link to each blob, until `clean --shared`.
