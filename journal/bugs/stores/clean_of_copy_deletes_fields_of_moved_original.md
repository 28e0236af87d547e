# Clean of copy deletes fields of moved original

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/clean_of_copy_deletes_fields_of_moved_original.sh`.

## Symptom

`clean` of a copy deletes the fields of its original, if that was renamed.

## Cause

`clean` recognized a copy only while the original was at its recorded path.

## Fix

`clean` is refused in any directory but that of the latest launch, which its inode identifies. `--shared` overrides that
([design](../../store-ownership.md)).

## Cost

A directory that was moved to another file system needs `--shared`.
