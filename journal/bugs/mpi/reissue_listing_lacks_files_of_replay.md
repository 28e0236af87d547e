# Reissue listing lacks files of replay

Class: crash. Found by: independent test of the clients.
Test: `tests/cases/bugs/mpi/reissue_listing_lacks_files_of_replay.sh`.

## Symptom

A worker that globs its model's outputs is refused as not reproducible.

## Cause

A listing showed the real directory.

## Fix

The tracer answers `getdents64` from the view.

## Cost

None.
