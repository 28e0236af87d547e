# Decorator computed default hides loaded setting

Class: wrong answer. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/decorator_computed_default_hides_loaded_setting.sh`.

## Symptom

A decorator computes the default of its option at the first call. The script loads that option from a file, and workers
use the default. The call is refused only if that affects the unit that the script repeats. Release 0.3.0 does the same.

## Cause

Neither value is a literal, so a trial call may have stored it. An assignment that the source
does not show, such as one in another module, is missed too.

## Fix

The call is refused with the name, and `send` makes the setting travel (python-unnamed-state.md).

## Cost

None.
