# Decorator setting from other module is dropped

Class: wrong answer. Found by: review of the fixes' remaining limits.
Test: `tests/cases/bugs/python/decorator_setting_from_other_module_is_dropped.sh`.

## Symptom

A module other than the script and the decorator's own assigns the decorator's setting. Workers use its initial value.
The call is refused only if that affects the unit that the script repeats.

## Cause

`select_scopes` searches only those two sources for assignments.

## Fix

The call is refused with the name, and `send` makes the setting travel (python-unnamed-state.md).

## Cost

None.
