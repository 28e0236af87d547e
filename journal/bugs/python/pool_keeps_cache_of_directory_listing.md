# Pool keeps cache of directory listing

Class: wrong answer. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/pool_keeps_cache_of_directory_listing.sh`, and `tests/python/test_python_caches.py`.

## Symptom

One call of a Pool adds a file to a directory, which later calls list through `functools.cache`.
The script calls `cache_clear` in between, and workers still use the earlier data.

## Cause

Workers dropped their caches only after a change of a file that they had read.

## Fix

Each `cache_clear` in the script reaches the workers with the next call (`cleared_caches.py`), whatever the cache holds.
Watching listed directories is no alternative: Python's imports list the directory into which units write.

## Cost

The function is logged again after each `cache_clear`. A listing in a dict of the user's is not covered.
