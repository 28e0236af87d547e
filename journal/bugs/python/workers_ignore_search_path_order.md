# Workers ignore search path order

Class: wrong answer. Found by: a trial (Python client).
Test: `tests/cases/bugs/python/workers_ignore_search_path_order.sh`.

## Symptom

Two versions of a package are installed, each with its metadata. One is in PYTHONPATH, and the script selects the other
with sys.path.insert(0, ...). A unit takes 5 s, so the script makes no check of its own.

Expected: the values of the selected version, or a refusal.

Observed: no error, but workers on the script's own host import the other version.

## Cause

restore_process_state in python/metacomm/_function/unpacking.py appends the script's entries to sys.path, and no worker
compares its package with the digest that the script has recorded.

## Fix

The entries that the script has before those of `PYTHONPATH` and of the interpreter come first on a worker too.

## Cost

None.
