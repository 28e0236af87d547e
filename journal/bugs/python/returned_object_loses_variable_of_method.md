# Returned object loses variable of method

Class: wrong answer. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/returned_object_loses_variable_of_method.sh`.

## Symptom

A module's unit sets a global variable, and returns an object whose method reads it.

Expected: the method gives 30, as after a serial call; or a refusal.

## Cause

A result refers to its class by name, so the method reads the script's variable, and gives 10.

## Fix

The result is refused with the name of the variable (python-leaving-code.md).

## Cost

None.
