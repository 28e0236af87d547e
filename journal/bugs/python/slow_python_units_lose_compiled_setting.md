# Slow python units lose compiled setting

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/python/slow_python_units_lose_compiled_setting.sh`.

## Symptom

The script sets a parameter of a compiled model through its setter, and maps the model. A unit takes 6 s.

Expected: results for the parameter that was set, or a refusal.

Observed: the results of the library's default, without an error.

## Cause

python/metacomm/_script_check.py repeats a saved unit only if it took under 5 s.

## Fix

The script repeats a unit of any duration. One of 5 s or more is repeated once for each function and output directory,
which the file `checked_functions` records. For later changes, see slow_python_units_lose_later_compiled_setting.md and
slow_pool_call_loses_later_compiled_setting.md.

## Cost

The first result of a Pool, or the end of `metacomm.map`, may come one unit's time later, and the script's host computes
that unit.
