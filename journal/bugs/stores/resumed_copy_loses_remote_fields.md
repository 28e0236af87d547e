# Resumed copy loses remote fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/resumed_copy_loses_remote_fields.sh`.

## Symptom

A copy has status 0 when it is resumed, and has then lost the fields of its ssh site.

## Cause

Its new `directory_salt` named empty stores.

## Fix

A directory that may be a copy gets stores of its own, with hard links to the blobs of the earlier ones, from which it never
deletes ([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system keeps a second link to each blob, until `clean --shared`.
