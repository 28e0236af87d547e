# Decorator lazy default hides setting

Class: wrong answer. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/decorator_lazy_default_hides_setting.sh`, and `tests/python/test_python_decorators.py`.

## Symptom

A decorator assigns the default of its option at the first call. The script sets that option, and workers use the
default. So they do for a mutable item of a decorator's container, and for a container that a call passes to other code.
The call is refused only if the setting affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

State that a call may change stays in its process.

## Fix

Each attribute or item that the script's source assigns travels by itself, also if a call assigns it too
(`StateAssignments.is_from_script`). It stays in its process in two cases, in which the value is a call's:

- A call accumulates in it, or stores computed keys in it: a counter or a cache.
- A call may have stored it, and it is not a literal of the script: a flag or a time that a trial call has set since.

Two attempts to send whole containers were undone (python/closure_container_setting_does_not_travel).

## Cost

An assigned value is part of the function's digest.

python/decorator_computed_default_hides_loaded_setting remains.
