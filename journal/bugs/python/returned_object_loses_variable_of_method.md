# Returned object loses variable of method

Class: wrong answer. Found by: developer, clients.
Test: `tests/cases/bugs/python/returned_object_loses_variable_of_method.sh`.

## Symptom

A module's unit sets a global variable, and returns an object whose method reads it.

Expected: the method gives 30, as after a serial call; or a refusal.

## Cause

A result refers to its class by name, so the method reads the script's variable, and gives 10.

## Fix

Open: pickle and multiprocessing do the same. A worker that refused a result whose methods read a changed variable was
tried, and undone. It also refused the same script when that only reads `result().rate`, which is correct. The two differ
only in what the script does after it has the result. A copy of the class would break `isinstance` and equality in the
script, and the script's one variable cannot have the values of several results.

To avoid it: keep the value in an attribute of the object.

## Cost

None.
