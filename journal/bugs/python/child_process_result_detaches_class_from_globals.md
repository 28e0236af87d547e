# Child process result detaches class from globals

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/child_process_result_detaches_class_from_globals.sh`.

## Symptom

The function of metacomm.map stores its row's roughness in a global dict, and gets an instance of a script's class from
a ProcessPoolExecutor. A method of the class reads the dict.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all units of a worker have the roughness of its first unit.

## Cause

reduce_script_definition in python/metacomm/_pickling.py sends the class back by value, and cloudpickle overwrites the
methods of the worker's class with copies that have a frozen global namespace.

## Fix

One pickler (`_function/pickler.py`) serves functions, arguments, results, exceptions, checkpoints and child processes.
Values refer to the script's definitions by name, a function that goes by value gets the receiver's globals, and loading
never changes a class that the process has. `tests/python/test_python_differential.py` has other instances.

## Cost

A checkpoint no longer restores the attributes of a class, only those of its instances.
