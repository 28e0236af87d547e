# Moved master of batch site loses stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/moved_master_of_batch_site_loses_stored_fields.sh`.

## Symptom

After `--adopt` in a new directory, the fields of a batch site are lost, with status 0.

## Cause

That site's store is in the output directory, and readers knew only the latest one.

## Fix

Such a store's location has the path of its output directory. Readers look there too, and the new gateway links its blobs.

## Cost

On another file system, the old directory must stay.
