# Recompute ignores closure variable

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/recompute_ignores_closure_variable.sh`.

## Symptom

A module's decorator keeps a setting in its closure, and the script sets it. The user changes the value, and repeats the
script with recompute=True. CONTROL=1 uses a new output directory.

Expected: the results of the new value.

Observed: exit status 0, and the old results. If the setting affects the unit that the script repeats, RefusedError
advises recompute=True, which the call has already.

## Cause

FunctionPacker.pack sends closure variables but omits them from the digests, so the stored call is kept.

## Fix

A scalar in a closure that only a setter assigns is treated as a variable of its module: it travels, and has a digest.
No other closure variable of a module's function travels.

## Cost

None measured.
