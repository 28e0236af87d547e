# Checkpoint detaches part of global object

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/checkpoint_detaches_part_of_global_object.sh`.

## Symptom

The script has a global model, and a second name for one of its arrays. Each unit resets that array, so no state passes
between rows. A unit's checkpoint has a lambda that reads the model. Its worker is killed once.

Expected: the totals 20 and 40, as without the kill. The second unit has no checkpoint, and runs later on the same
worker.

Observed: One worker kill; the checkpoint has a lambda that reads a global object, and another global names one of that
object's arrays (depth = model.depth). The continued unit AND later units of that worker, which have no checkpoint, are
saved wrong with status 0: [17, 0] for [20, 40].

## Cause

python/metacomm/_function/unit_variables.py: restore_variable/copy_state replace the object's __dict__ (or a dict's
items) shallowly with the checkpoint's copies, so other references to its parts are detached for the rest of the call
(bc310a24).

## Fix

A checkpoint no longer assigns global variables; see checkpoint_restores_setup_flag_of_dead_worker.

## Cost

The same as there.
