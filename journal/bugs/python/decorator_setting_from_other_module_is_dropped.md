# Decorator setting from other module is dropped

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/python/decorator_setting_from_other_module_is_dropped.sh`.

## Symptom

A module other than the script and the decorator's own assigns the decorator's setting. Workers use its initial value.
The call is refused only if that affects the unit that the script repeats.

## Cause

`select_scopes` searches only those two sources for assignments.

## Fix

Open. A search of all the script's modules was undone, since it delayed each start by seconds
(python/decorator_parses_unrelated_package).

To avoid it: assign the setting in the script, or keep it in a module variable.

## Cost

None.
