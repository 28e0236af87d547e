# Bound cache clear misses workers

Class: wrong answer. Found by: a tester (known bugs).
Test: `tests/cases/bugs/python/bound_cache_clear_misses_workers.sh`.

## Symptom

The script clears a `functools.cache` through an alias of `cache_clear`, and the workers keep theirs.

## Cause

The alias was bound before `watch_caches` replaced the method.

## Fix

The garbage collector finds whether an alias exists. The cache then gets one miss, by a call that the function refuses, and a
lower count of misses shows a clearing.

## Cost

A scan of the heap when a cached function is first used. A function with `**keywords` is not watched in that way.
