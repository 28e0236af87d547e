# Cache with invalidation skips worker setup

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/cache_with_invalidation_skips_worker_setup.sh`.

## Symptom

A memoizing decorator with invalidate_entry(key) makes a set-up function run once in each process. The script calls the
model once before metacomm.map.

Expected: [1, 2], as in a serial loop, or a refusal.

Observed: Plain use: a memoizing decorator that has invalidate(key) now sends the script's cache, so workers skip a
memoized per-process set-up: [1, 3] for [1, 2], silently. A cache with timestamps refuses each resume.

## Cause

14959328: closures.py find_cell_usage takes any inner function with a parameter for a setter, also one that only pops or
discards.

## Fix

The decorator part of 14959328 is undone: each process has its own containers and attributes of a decorator.

## Cost

python/closure_container_setting_does_not_travel needed another fix.
