# Worker keeps reverted class attribute

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/worker_keeps_reverted_class_attribute.sh`.

## Symptom

A script sets an inherited class attribute to True for one call of a Pool, and to False again for the next.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but the second call still has True. The same happens after `del`.

## Cause

Cloudpickle omits a class attribute that is the base class's object. In unpack_function
(python/metacomm/_function/unpacking.py), it reuses the worker's class of the earlier call by its tracking id, and only
sets attributes, so the earlier value remains.

## Fix

A worker forgets cloudpickle's tracked classes before it unpacks a function, and a class keeps the attributes that equal
its base's. `tests/python/test_python_differential.py` has other instances.

## Cost

None.
