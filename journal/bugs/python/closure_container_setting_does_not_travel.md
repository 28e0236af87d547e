# Closure container setting does not travel

Class: wrong answer. Found by: developer, Python client.
Test: `tests/cases/bugs/python/closure_container_setting_does_not_travel.sh`.

## Symptom

The script changes a dict of settings in the closure of a module's decorator. Workers use the imported values. The call
is refused only if the setting affects a unit that the script repeats. Release 0.3.0 does the same.

## Cause

Of the closures of a module's functions, only scalars that a setter assigns travel (`list_closure_settings`).

## Fix

Open: a dict of settings cannot be told from a cache or a counter. Two attempts broke more common programs, and were
undone. The first sent all plain data in closures (interfaces/decorator_cache_cannot_be_cleared). The second, 14959328,
read the decorator's source, and sent what a setter changes or a call does not. But a cache has setters too
(calls/cache_with_invalidation_skips_worker_setup), calls change state through helpers and aliases
(calls/decorator_statistics_refuse_resume), and a copy loses identity (calls/decorator_option_loses_sentinel).

To avoid it: keep settings in a variable of the module.

## Cost

None.
