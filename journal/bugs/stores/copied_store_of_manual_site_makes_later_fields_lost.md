# Copied store of manual site makes later fields lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/copied_store_of_manual_site_makes_later_fields_lost.sh`.

## Symptom

After the user has copied a manual site's store, `retry --lost-fields` discards the results that were saved later.

## Cause

The copy answered for the site's store.

## Fix

A field that the copy lacks is unavailable, and not lost.

## Cost

None.
