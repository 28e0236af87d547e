# Closure container setting does not travel

Class: wrong answer. Found by: work on the code (Python client).
Test: `tests/cases/bugs/python/closure_container_setting_does_not_travel.sh`, and `tests/python/test_python_decorators.py`.

## Symptom

The script changes a dict of settings in the closure of a module's decorator. Workers use the imported values. The call
is refused only if the setting affects a unit that the script repeats. Release 0.3.0 does the same.

## Cause

Of the closures of a module's functions, only scalars that a setter assigns travel (`list_closure_settings`).

## Fix

State of a wrapper travels if both hold: the script's source changes it, directly or through a setter, and no code that a
unit reaches changes it or passes it on (`decorator_settings.py`). Of a container, only the immutable items travel, and
the worker assigns them in place. So nothing changes for a script that does not configure the decorator.

Two earlier attempts were undone. The first sent all plain data in closures
(python/decorator_cache_cannot_be_cleared). The second, 14959328, required only one of the two conditions
(python/cache_with_invalidation_skips_worker_setup, python/decorator_statistics_refuse_resume), and sent copies
(python/decorator_option_loses_sentinel).

## Cost

A script that uses such a decorator is parsed once.
