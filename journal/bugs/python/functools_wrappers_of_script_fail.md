# Functools wrappers of script fail

Class: other. Found by: a trial (bindings).
Test: `test_generic_function_and_attribute_of_a_cached_one_reach_the_workers` in `tests/python/test_python_pickling.py`.

## Symptom

A script's function with `functools.singledispatch` cannot be pickled. One with `functools.cache` lacks its attributes
on a worker.

## Cause

The first has weak references in its closure. The second was made anew without its attributes.

## Fix

The first is made anew from its registry. The registry and the attributes travel, and have digests.

## Cost

None.
