# Checkpoint detaches class from globals

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/checkpoint_detaches_class_from_globals.sh`.

## Symptom

The function stores its row's roughness in a global dict at its start, a class of the script reads that dict, and the
checkpoint is an instance of the class. One worker is killed once, and its unit continues from a checkpoint.

Expected: the values of a serial loop.

Observed: no error, but every later unit of the worker that loaded the checkpoint has the roughness of the continued
unit.

## Cause

save_checkpoint in python/metacomm/_checkpoints.py pickles the script's classes by value. In load_checkpoint,
cloudpickle finds the worker's class by its tracking id and overwrites its methods with copies that have a global
namespace of their own, as of the checkpoint.

## Fix

One pickler (`_function/pickler.py`) serves functions, arguments, results, exceptions, checkpoints and child processes.
Values refer to the script's definitions by name, a function that goes by value gets the receiver's globals, and loading
never changes a class that the process has. `tests/python/test_python_differential.py` has other instances.

## Cost

A checkpoint no longer restores the attributes of a class, only those of its instances.
