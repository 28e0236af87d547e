# Memoized memory map is refused

Class: other. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/memoized_memory_map_is_refused.sh`.

## Symptom

A module maps a grid file into memory through a memoizing decorator. The script tries one row before metacomm.map.
CONTROL=1 leaves out the trial.

Expected: the values of a serial loop.

Observed: TypeError, "cannot pickle 'mmap.mmap' object", which names no variable.

## Cause

list_closure_variables takes a value for plain data if marshal.dumps accepts it, as that does any buffer.

## Fix

A decorator's caches, flags and counters no longer travel. Each worker has its own, as in release 0.3.0.

## Cost

A setting in a closure travels only if it is a scalar that the function itself never assigns. The script's check must
find any other.
