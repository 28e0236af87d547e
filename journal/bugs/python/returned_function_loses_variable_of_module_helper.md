# Returned function loses variable of module helper

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/returned_function_loses_variable_of_module_helper.sh`.

## Symptom

A module's unit sets a global variable, and returns a lambda that reads it through a named function of that module.

Expected: the returned function gives 30, as in a serial call; or a refusal.

Observed: Plain use: a unit sets a module's global, and returns a lambda that reads it through a named function of that
module. In the script it silently uses the script's value (10 for 30); another form of
returned_functions_share_first_rows_globals.

## Cause

python/metacomm/_function/unit_variables.py list_unit_variables does not follow importable functions, and CopyingPickler
sends them by name.

## Fix

The search for changed variables follows the named functions of the user's modules, and those that reach one go by
value. A variable that such a function changes itself, as a cache or a flag, does not count.

## Cost

A checkpoint whose lambda reaches a changed variable in this way is not continued. Methods of named classes still use
the receiver's variables.
