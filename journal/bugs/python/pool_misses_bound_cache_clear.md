# Pool misses bound cache clear

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/python/pool_misses_bound_cache_clear.sh`.

## Symptom

As in pool_keeps_cleared_dict_cache, but with `functools.cache`. The script has stored its `cache_clear` in a variable
before the Pool's first call.

## Cause

`watch_caches` replaces that method only at the first call, so the script calls the original one.

## Fix

A worker is replaced once a directory that it has listed changes (python-process-version.md).

## Cost

None.
