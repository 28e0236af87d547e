# Pool keeps cleared dict cache

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/python/pool_keeps_cleared_dict_cache.sh`.

## Symptom

The script adds a file to a directory, and clears the dict in which a module caches that directory's sum. A Pool's workers
return the earlier sum. The call is refused only if that affects a unit that the script repeats.

## Cause

Only workers fill the dict, so `clear` changes nothing in the script. Workers watch the files that they have read, but not
the directories that they have listed.

## Fix

Open. Watching listed directories is no alternative (pool_keeps_cache_of_directory_listing). Nothing else was attempted.

To avoid it: use `functools.cache` and `function.cache_clear()`, or pass the file names as an argument.

## Cost

None.
