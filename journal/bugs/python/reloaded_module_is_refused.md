# Reloaded module is refused

Class: other. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/reloaded_module_is_refused.sh`.

## Symptom

In one session, a Pool's function imports the user's module in its body. The user edits the module, imports and reloads
it, and calls the Pool again.

Expected: the result of the edited module.

Observed: ImportError, "was edited after this process imported it ...; call importlib.reload". No reload ends that.

## Cause

read_module_file in python/metacomm/_function/modules.py never reads a file again that it has cached while its module
was not loaded. That includes every unloaded module of the user's packages.

## Fix

A module's file is read again once the module has been loaded.

## Cost

None.
