# Run once decorator skips worker setup

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/run_once_decorator_skips_worker_setup.sh`.

## Symptom

A module configures a library inside the function, as python.md says, through a decorator that runs the set-up once in
each process. The script tries one row itself before it calls metacomm.map. CONTROL=1 leaves out the trial in the
script.

Expected: the values of a serial loop.

Observed: exit status 0, and values of the library's default settings. No worker runs the set-up.

## Cause

list_closure_variables (_function/definitions.py) sends the decorator's flag `has_run = True` to the workers. The
script's check repeats only unit 0; if the setting affects that one, the run is refused in error.

## Fix

A decorator's caches, flags and counters no longer travel. Each worker has its own, as in release 0.3.0.

## Cost

A setting in a closure travels only if it is a scalar that the function itself never assigns. The script's check must
find any other.
