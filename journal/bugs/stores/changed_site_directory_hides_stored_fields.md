# Changed site directory hides stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/changed_site_directory_hides_stored_fields.sh`.

## Symptom

After a change of a site's `directory`, every field is "missing or damaged".

## Cause

The store's path came from the latest configuration.

## Fix

The job and the log keep the location of every store of every launch, and readers ask them all
([design](../../store-ownership.md)).

## Cost

A reader asks more hosts for a field that is missing.
