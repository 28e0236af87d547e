# Read error discards intact stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/read_error_discards_intact_stored_fields.sh`.

## Symptom

`retry --lost-fields` discards every member of a store whose files give ESTALE or EIO.

## Cause

`BlobDirectory::ReadChunk` gave one answer for an error and for a missing file.

## Fix

It throws after an error, and such a field is unavailable. Only `retry --unavailable-fields` discards it.

## Cost

None.
