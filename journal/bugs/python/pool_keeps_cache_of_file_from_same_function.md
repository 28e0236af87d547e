# Pool keeps cache of file from same function

Class: wrong answer. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/pool_keeps_cache_of_file_from_same_function.sh`, and `tests/python/test_python_caches.py`.

## Symptom

One function of a Pool writes a file in one call, and reads it through `functools.cache` in the next.
The script calls `cache_clear` in between, and workers still use the earlier data.

## Cause

A file that one function both writes and reads counts as its shared state, and is not watched.

## Fix

That of pool_keeps_cache_of_directory_listing.

## Cost

The same as there.
