# Unmounted store directory counts as lost

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/unmounted_store_directory_counts_as_lost.sh`.

## Symptom

While the file system of a `store_directory` is not mounted, `retry --lost-fields` discards every result.

## Cause

A store that does not exist answered that each blob is absent.

## Fix

The fields are unavailable if no host has that `store_directory` or `directory`.

## Cost

After the user has removed such a directory, `retry` needs `--unavailable-fields`.
