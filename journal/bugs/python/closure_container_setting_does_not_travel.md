# Closure container setting does not travel

Class: wrong answer. Found by: developer, Python client.
Test: `tests/cases/bugs/python/closure_container_setting_does_not_travel.sh`.

## Symptom

The script changes a dict of settings in the closure of a module's decorator. Workers use the imported values. The call
is refused only if the setting affects a unit that the script repeats. Release 0.3.0 does the same.

## Cause

Of the closures of a module's functions, only scalars that a setter assigns travel (`list_closure_settings`).

## Fix

A closure's variable travels if code outside the call can reach it, apart from the items that a call changes and no
setter with a parameter does: those are caches, flags and counters (`_function/closures.py`). The worker changes its
object in place, so `cache_clear = cache.clear` still works. The attributes of a wrapper function and of a decorator
class had the same fault; `tests/python/test_python_decorators.py` has nine forms.

## Cost

A cache with a setter, such as `cache_set(key, value)`, travels and has a digest, like one in a module's variable. A
setting that cannot be pickled is left to the script's check.
