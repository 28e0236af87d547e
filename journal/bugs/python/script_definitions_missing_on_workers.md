# Script definitions missing on workers

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/script_definitions_missing_on_workers.sh`.

## Symptom

Arguments of Pool.submit are an instance of a nested class, a static method and a function with functools.cache, all
defined in the script.

Expected: the results of a ProcessPoolExecutor.

Observed: each call fails with "AttributeError: Can't get attribute ... on <module 'metacomm._rank'>".

## Cause

ArgumentPickler in python/metacomm/_pickling.py pickles them by name, but is_script_definition accepts only plain
functions and classes without a dot in their names, so workers do not get those names.

## Fix

The outermost definition of a nested one travels, and so does a cached function.

## Cost

None.
