# Closure container setting does not travel

Class: wrong answer. Found by: developer, Python client.
Test: `tests/cases/bugs/python/closure_container_setting_does_not_travel.sh`.

## Symptom

The script changes a dict of settings in the closure of a module's decorator. Workers use the imported values. The call
is refused only if the setting affects a unit that the script repeats. Release 0.3.0 does the same.

## Cause

Of the closures of a module's functions, only scalars that a setter assigns travel (`list_closure_settings`).

## Fix

Open. Sending all plain data in closures was tried and undone: a dict of settings cannot be told from a cache, nor a
setting that the function assigns from a flag or counter. That gave wrong answers in more common programs, such as
interfaces/decorator_cache_cannot_be_cleared. Keep settings in a variable of the module.

## Cost

Unknown.
