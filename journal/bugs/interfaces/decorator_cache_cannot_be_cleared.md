# Decorator cache cannot be cleared

Class: wrong answer. Found by: tester, clients and connectors.
Test: `tests/cases/bugs/interfaces/decorator_cache_cannot_be_cleared.sh`.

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

Open.

## Cost

Unknown.
