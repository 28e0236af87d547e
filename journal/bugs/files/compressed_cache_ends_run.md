# Compressed cache ends run

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/compressed_cache_ends_run.sh`.

## Symptom

Members fill a cache by a rename. The first two both find it missing, and compress equal data, but gzip stores a time in
its header, as zip files and NetCDF histories do. CONTROL=1 stores no time, with `gzip -n`.

Expected: status 0, with every member saved.

Observed: status 2, "a unit has read grid.gz without writing it, and other units leave different contents there".

## Cause

FileRules::MoveEntry sets is_varying for good, so every later reader has a conflict.

## Fix

A rename is not compared with contents that arrived after its attempt began: both units have missed the cache.

## Cost

An edit of the source between two such fillings is found only through the source itself.
