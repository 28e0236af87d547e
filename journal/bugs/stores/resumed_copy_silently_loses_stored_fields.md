# Resumed copy silently loses stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/resumed_copy_silently_loses_stored_fields.sh`.

## Symptom

`--append` in a copy with a `store_directory` has status 0, and the earlier rows have no fields.

## Cause

Its new `directory_salt` named an empty store.

## Fix

A directory that may be a copy gets stores of its own, with hard links to the blobs of the earlier ones, from which it never
deletes ([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system keeps a second link to each blob, until `clean --shared`.
