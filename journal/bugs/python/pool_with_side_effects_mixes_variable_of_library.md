# Pool with side effects mixes variable of library

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/python/pool_with_side_effects_mixes_variable_of_library.sh`.

## Symptom

A Pool's function leaves a map in a shared directory, and calls an installed module, which reads RAIN_SCALE. The script
is interrupted, and repeated from a shell with another value. No unit is compared, so both values are mixed.

## Cause

Installed code was not scanned, and no saved unit can be repeated.

## Fix

A resume also scans the Python modules and the programs that units have used for the changed variables, and is refused
if they name one. Any other variable makes a resume that cannot be checked, which is refused too.

## Cost

The scan reads those modules once, if a variable differs.
