# Dictionary key is taken for module variable

Class: other. Found by: a trial (clients).
Test: `tests/cases/bugs/python/dictionary_key_is_taken_for_module_variable.sh`.

## Symptom

A module records its start_time at import, for the script's messages. Its model never reads that variable, but has a
result field "start_time", and calls hasattr on its input. The script is run twice.

Expected: the second run returns the saved results.

Observed: Plain use: if reached code calls hasattr anywhere, every string constant (a result's key, a column name)
counts as a used module variable. An unchanged script cannot resume (variable model.start_time), and a key "rng" beside
a global rng is refused at once.

## Cause

python/metacomm/_function/packing.py add_indirect_names: takes_strings adds all strings, not only the arguments of
hasattr, attrgetter and methodcaller.

## Fix

Only the arguments of `hasattr`, `attrgetter` and `methodcaller` count as names, unless one of them is computed.

## Cost

None.
