# Clean of copy on other host deletes original fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/clean_of_copy_on_other_host_deletes_original_fields.sh`.

## Symptom

`clean` of a copy on another host deletes the original's fields.

## Cause

`clean` recognized a copy only if it could see the original.

## Fix

`clean` is refused in any directory but that of the latest launch, which its inode identifies. `--shared` overrides that
([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system needs `--shared`.
