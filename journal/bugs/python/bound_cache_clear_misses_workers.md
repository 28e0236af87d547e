# Bound cache clear misses workers

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/python/bound_cache_clear_misses_workers.sh`.

## Symptom

The script clears a `functools.cache` through an alias of `cache_clear`, and the workers keep theirs.

## Cause

The alias was bound before `watch_caches` replaced the method.

## Fix

The garbage collector finds such aliases, and those in variables are replaced. While any other exists, every call counts as
one after a clearing.

## Cost

A scan of the heap when a cached function is first used. With an alias in a local variable, each call gets new worker
processes.
