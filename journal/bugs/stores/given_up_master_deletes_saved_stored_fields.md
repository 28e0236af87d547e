# Given up master deletes saved stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/given_up_master_deletes_saved_stored_fields.sh`.

## Symptom

A master that a takeover has given up deletes fields that the surviving log refers to.

## Cause

It deleted after a commit at its own site, which a takeover can undo.

## Fix

With one replica site, only copies and released temporary fields are deleted before that site has the records of the verdict.

## Cost

While the replica site is away, the fields of discarded results stay in the stores.
