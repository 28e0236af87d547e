# Checkpoint restores setup flag of dead worker

Class: wrong answer. Found by: a trial (clients).
Test: `tests/cases/bugs/python/checkpoint_restores_setup_flag_of_dead_worker.sh`.

## Symptom

A helper configures a library at its first call in each process, and records that in a global flag. A unit's checkpoint
has a lambda that calls the helper. Its worker is killed once.

Expected: the totals 20 and 40, as without the kill. The second unit has no checkpoint, and runs later on the same
worker.

Observed: One worker kill; the checkpoint has a lambda that reaches a run-once flag (is_configured). The new worker gets
the flag True without the set-up, so the continued unit and all later units of that worker are saved wrong with status
0: [22, 60] for [20, 40].

## Cause

python/metacomm/_function/unit_variables.py restore_variable writes the dead process's globals into the worker's
namespace for good (bc310a24); 0.3.0 gave only the lambda copies.

## Fix

A checkpoint no longer assigns global variables, since a unit's state cannot be told from that of its process. It has
their digests, and is continued only if those agree at `load_checkpoint`. Copies for the lambda alone, as in release
0.3.0, would skip the set-up too.

## Cost

A unit whose checkpoint has a lambda that reaches a changed global variable starts again, with a message.
