# Rerun rejects copied shared input

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/rerun_rejects_copied_shared_input.sh`.

## Symptom

The user archives the output directory of a table run with `cp -r`, and later edits a shared input of 300 kB. The
archive has an intact copy of the old version. The user repeats a member from the archive with `rerun`.

Expected: status 0 and "identical", as with the original directory.

Observed: status 1, "a member modified terrain.bin" and "no copy of terrain.bin has the contents that the run started
with". In a read-only archive, `rerun` fails even if the original file is unchanged.

## Cause

FileCache::IsIntact in table/member/staging/file_cache.cc judges a copy by its modification time alone, and
FileCache::StoreFile never compares the contents of a copy with another time against its SHA-256.

## Fix

A stored copy with another time or mode is compared with its SHA-256 before it is replaced.

## Cost

One read of such a copy.
