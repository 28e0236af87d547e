# Decorated module function has frozen globals

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/decorated_module_function_has_frozen_globals.sh`.

## Symptom

A function of the user's module has a decorator without functools.wraps, and reads a variable of its module. The
function of metacomm.map sets that variable from its row, and then calls it. Row 0 has the default value.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all rows are computed with the default value. A lambda of the module has the same effect.

## Cause

list_module_variables in python/metacomm/_function/definitions.py takes such a function for a variable, and cloudpickle
sends it by value, with a private copy of the module's globals. The worker assigns that copy to the module, so it does
not see the module's variables.

## Fix

A function that goes by value is rebuilt with the worker's own dict of its module, if that module travels. Functions
that share a closure cell keep sharing it. `tests/python/test_python_differential.py` has other instances.

## Cost

None.
