# Given up results lose stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/outages/given_up_results_lose_stored_fields.sh`.

## Symptom

`export` of a given-up log cannot read its stored fields.

## Cause

That directory lacked the configuration, and the surviving master deleted the blobs as garbage.

## Fix

The directory gets the configuration, and its log has the locations. The surviving log records its state at the takeover, and its
masters keep the blobs that the other log may refer to, until `clean`.

## Cost

Those blobs take room in the stores.
