# Cache clear of static method misses workers

Class: wrong answer. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/cache_clear_of_static_method_misses_workers.sh`.

## Symptom

The script calls `cache_clear` of a static method or a class method, and workers keep their results.

## Cause

`FunctionCache` tested the type of the method, not that of its function.

## Fix

It tests the function. A `cache_clear` that was bound before the Pool's first call still goes unnoticed, as does the
`clear` of a dict that only workers fill. Those caches are dropped only after a change of a file that they have read.

## Cost

None.
