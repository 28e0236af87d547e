# Module cached settings do not travel

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/module_cached_settings_do_not_travel.sh`.

## Symptom

The user's module returns its settings from a function with functools.cache. The script changes them between calls of a
Pool, beginning with their default values.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the default value, although a unit takes microseconds. With another value in the
first call, that call is refused.

## Cause

list_module_variables sends neither the cache nor the closure of a module's function, and Pool._add_call in
python/metacomm/pool.py starts a ScriptCheck only for the first call of each code object.

## Fix

Memoized results still do not travel, so the call is refused. The script's own check is repeated whenever a mutable
memoized result has changed, and, within a time budget, for a function's calls 2, 4, 8, ...

## Cost

One execution in the script's process for each change. The budget of the others is 0.5 s plus 5% of the Pool's time.
