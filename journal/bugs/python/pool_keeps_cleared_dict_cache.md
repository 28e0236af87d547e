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

A worker is replaced once a directory that it has listed changes (python-process-version.md).

## Cost

None.
