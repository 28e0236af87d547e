# Copy with manual site deletes original fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/copy_with_manual_site_deletes_original_fields.sh`.

## Symptom

`run --recompute` in a copy of a job with a manual site deletes the original's fields.

## Cause

A manual site's hosts have their own job directory, so both directories use one store.

## Fix

Such a copy is refused if its log has fields with `store=site`. `--adopt` moves the run to it.

## Cost

None.
