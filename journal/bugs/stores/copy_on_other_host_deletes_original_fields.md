# Copy on other host deletes original fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/copy_on_other_host_deletes_original_fields.sh`.

## Symptom

`run --recompute` in a copy on another host deletes the original's fields.

## Cause

The copy counted as moved, and so used the same stores.

## Fix

A directory that may be a copy gets stores of its own, with hard links to the blobs of the earlier ones, from which it never
deletes ([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system keeps a second link to each blob, until `clean --shared`.
