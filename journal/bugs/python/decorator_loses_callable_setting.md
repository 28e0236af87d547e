# Decorator loses callable setting

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/decorator_loses_callable_setting.sh`, and `tests/python/test_python_decorators.py`.

## Symptom

A class-based decorator has an attribute that is a function. The script replaces it, which affects only the second row.

Expected: [1, 1], as in a serial loop, or a refusal.

Observed: A class decorator's attribute that is a function (reduction = min) keeps its imported value: [1, 2] for [1,
1], silently.

## Cause

Of a module's decorators, only the scalars that a setter assigns in a closure travel.

## Fix

That of python/closure_container_setting_does_not_travel.

## Cost

None.
