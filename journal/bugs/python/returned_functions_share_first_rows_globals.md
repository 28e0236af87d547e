# Returned functions share first rows globals

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/returned_functions_share_first_rows_globals.sh`.

## Symptom

A Pool's function puts its item into a global variable, and returns a function that reads it. CONTROL=1 makes the
variable local.

Expected: each call's own value, or the last one's, as in a serial loop.

Observed: exit status 0, and every function has the value of the first call.

## Cause

set_function_state (_function/loading.py) adds a result's variables to the script's own with setdefault.

## Fix

If a unit has changed a global variable that a returned function reaches, the result's functions get copies of their
variables. Otherwise they use the script's. A result adds no variable to the script.
`tests/python/test_python_pickling.py` has other instances.

## Cost

The worker hashes those variables for each such result.
