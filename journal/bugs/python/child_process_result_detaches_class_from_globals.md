# Child process result detaches class from globals

Class: wrong answer. Found by: tester, Python client.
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

Open.

## Cost

Unknown.
