# Resumed pool mixes variable of child

Class: wrong answer. Found by: a reproduction of a known bug.
Test: `tests/cases/bugs/python/resumed_pool_mixes_variable_of_child.sh`.

## Symptom

A Pool's function starts a compiled model, which reads LEVEE_HEIGHT. The script is interrupted after its first rows, and
is repeated from a shell with another value. The checked unit is a flood below both heights, so both values are mixed.

## Cause

A Pool compared only the variables that its functions name.

## Fix

A resume also scans the Python modules and the programs that units have used for the changed variables, and is refused
if they name one.

## Cost

A variable that only an installed executable or a shared library reads is still compared by one unit.
