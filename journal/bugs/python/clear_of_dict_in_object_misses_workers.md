# Clear of dict in object misses workers

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/python/clear_of_dict_in_object_misses_workers.sh`.

## Symptom

`clear()` of a dict in an attribute of an object is missed.

## Cause

Only variables were watched.

## Fix

So are the attributes and entries of small objects and dicts, three levels deep.

## Cost

None.
