# Pool misses base class change

Class: wrong answer. Found by: tester, Python client.
Test: `tests/cases/bugs/python/pool_misses_base_class_change.sh`.

## Symptom

A script changes an attribute of a base class between calls of a Pool. The function names only the derived class.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the attribute's value at the first call.

## Cause

StatePickler.reducer_override in python/metacomm/_function_cache.py hashes vars() of a class but not its __bases__, so
FunctionCache.pack_function returns the function that it packed for the first call.

## Fix

Open.

## Cost

Unknown.
