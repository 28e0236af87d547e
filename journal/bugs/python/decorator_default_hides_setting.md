# Decorator default hides setting

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/decorator_default_hides_setting.sh`, and `tests/python/test_python_decorators.py`.

## Symptom

A decorator reads its exported option with dict.setdefault. The script sets that option, which affects only the second
row.

Expected: [2, 3], as in a serial loop, or a refusal.

Observed: A decorator's exported option that a call only defaults (options.setdefault, or 'if self.limit is None:
self.limit = 100') loses the script's value: [2, 4] for [2, 3], silently.

## Cause

Of a module's decorators, only the scalars that a setter assigns in a closure travel.

## Fix

That of python/closure_container_setting_does_not_travel. `setdefault` with constant arguments counts as a read if its
value is used.

## Cost

If the script sets one option, a direct call that adds the default of another changes the function's digest.
