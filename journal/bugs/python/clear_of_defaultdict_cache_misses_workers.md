# Clear of defaultdict cache misses workers

Class: wrong answer. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/python/clear_of_defaultdict_cache_misses_workers.sh`.

## Symptom

`clear()` of a `defaultdict` or an `OrderedDict` is missed.

## Cause

Their sizes were compared with that of a plain dict.

## Fix

Each type has its own size.

## Cost

None.
