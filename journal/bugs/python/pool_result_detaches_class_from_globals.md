# Pool result detaches class from globals

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_result_detaches_class_from_globals.sh`.

## Symptom

A Pool's function returns an instance of a script's class that has a defaultdict(lambda: 0.0). The script changes a
global variable, which a method of the class reads, between calls.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls after the first use the first value of the variable. So do direct calls in the script
itself.

## Cause

pickle_result in python/metacomm/_pickling.py falls back to cloudpickle, which pickles the class by value. When
make_result_decoder loads it, cloudpickle overwrites the methods of the script's own class with copies that have a
frozen global namespace.

## Fix

One pickler (`_function/pickler.py`) serves functions, arguments, results, exceptions, checkpoints and child processes.
Values refer to the script's definitions by name, a function that goes by value gets the receiver's globals, and loading
never changes a class that the process has. `tests/python/test_python_differential.py` has other instances.

## Cost

A checkpoint no longer restores the attributes of a class, only those of its instances.
