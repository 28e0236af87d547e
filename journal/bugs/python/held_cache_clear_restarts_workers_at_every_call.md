# Held cache clear restarts workers at every call

Class: other. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/python/held_cache_clear_restarts_workers_at_every_call.sh`.

## Symptom

With `atexit.register(f.cache_clear)`, every call gets new workers.

## Cause

An alias that could not be replaced made every call count as a clearing. No release had that.

## Fix

See bound_cache_clear_misses_workers.md.

## Cost

None.
