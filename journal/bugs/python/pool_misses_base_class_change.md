# Pool misses base class change

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_misses_base_class_change.sh`.

## Symptom

A script changes an attribute of a base class between calls of a Pool. The function names only the derived class.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the attribute's value at the first call.

## Cause

StatePickler.reducer_override in python/metacomm/_function_cache.py hashes vars() of a class but not its __bases__, so
FunctionCache.pack_function returns the function that it packed for the first call.

## Fix

The cache's own traversal is deleted. A packed function is reused only if the real pickle of all that it reaches has the
same hash. `tests/python/test_python_differential.py` has other instances.

## Cost

Single submissions fell from 22,200-25,200 to 12,200-12,900 per second (`benchmarks.executor rate --workers 4 --count
20000`, three runs each, on a loaded machine).
