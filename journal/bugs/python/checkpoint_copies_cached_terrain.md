# Checkpoint copies cached terrain

Class: other. Found by: a trial (Python and MPI fixes).
Test: `tests/cases/bugs/python/checkpoint_copies_cached_terrain.sh`.

## Symptom

A global cache of 128 MB becomes part of each checkpoint that has a lambda. That exceeds `spool_size`, so the unit starts
again after a kill.

## Cause

Since cff92059, checkpoints stored numeric caches of any size.

## Fix

That of python/restored_cache_detaches_work_array.

## Cost

None.
