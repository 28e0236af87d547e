# Decorator cache cannot be cleared

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/decorator_cache_cannot_be_cleared.sh`.

## Symptom

A module has a memoizing decorator with `wrapper.cache_clear = cache.clear`. The function sets a row's parameter and
clears the cache, so it carries no state between rows. The script only calls metacomm.map. CONTROL=1 clears the cache
through the cell, with a lambda.

Expected: the values of a serial loop.

Observed: exit status 0, and every row has the result of its worker's first row.

## Cause

Closure variables now travel (list_closure_variables), and assign_variable (_function/unpacking.py) puts a copy of the
dict into the cell. Its other references, here cache_clear, still have the imported dict.

## Fix

A decorator's caches, flags and counters no longer travel. Each worker has its own, as in release 0.3.0.

## Cost

A setting in a closure travels only if it is a scalar that the function itself never assigns. The script's check must
find any other.
