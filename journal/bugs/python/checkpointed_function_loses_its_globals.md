# Checkpointed function loses its globals

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/checkpointed_function_loses_its_globals.sh`.

## Symptom

At the start of a unit, the function sets a global variable, and puts a lambda that reads it into its state. It
checkpoints that state. Its worker is killed once. CONTROL=1 kills no worker.

Expected: the total 40, as without the kill.

Observed: exit status 0, and a smaller total.

## Cause

The checkpoint has the variable, but set_function_state (_function/loading.py) loads it with setdefault, so the script's
initial value wins.

## Fix

A checkpoint is continued only if the global variables that its lambdas and local functions reach have their saved
values. Restoring them was undone (python/checkpoint_restores_setup_flag_of_dead_worker).

## Cost

Such a checkpoint is pickled twice, and its variables are hashed. If one differs, the unit starts again.
