# Pool keeps first command line

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/pool_keeps_first_command_line.sh`.

## Symptom

A script drives a model's main(), which uses argparse, and sets sys.argv before each call of a Pool.

Expected: the values of a serial loop, or a refusal.

Observed: no error, but all calls parse the first call's arguments.

## Cause

capture_process_state in python/metacomm/_function/packing.py adds sys.argv to the digests only if the user's code has
the name argv. Calls with equal digests use the first call's packed function (SerializeChangedDefinition), with its
process state.

## Fix

A call whose pickle differs from an earlier one's with equal digests is executed with its own pickle; digests only match
the calls of earlier scripts. In a new output directory, `sys.argv` also has a digest if
the script has changed it since it created the Pool. `tests/python/test_python_differential.py` has other instances.

## Cost

None measured.
