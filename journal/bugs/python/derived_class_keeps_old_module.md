# Derived class keeps old module

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/derived_class_keeps_old_module.sh`.

## Symptom

The script derives a class from one of the user's module, and changes a variable of that module between calls of a Pool.
An inherited method reads the variable.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls use the variable's first value.

## Cause

unpack_function in python/metacomm/_function/unpacking.py imports the module again, but cloudpickle reuses the worker's
derived class by its tracking id. Its base belongs to the old module.

## Fix

A worker forgets cloudpickle's tracked classes before it unpacks a function, and a class keeps the attributes that equal
its base's. `tests/python/test_python_differential.py` has other instances.

## Cost

None.
