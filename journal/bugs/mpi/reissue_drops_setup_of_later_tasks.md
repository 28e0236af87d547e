# Reissue drops setup of later tasks

Class: wrong answer. Found by: work on the code (MPI (K32)).
Test: `tests/cases/bugs/mpi/reissue_drops_setup_of_later_tasks.sh`.

## Symptom

An acknowledged set-up message has the task's tag, and sets a limit that only later tasks reach. After a restart the total is
55 instead of 49, with status 0.

## Cause

The set-up is cut from the replay as an answered task, and the repeated last task has the same answer without it
(reissue_drops_acknowledged_setup.md).

## Fix

A replay now gives each call its logged outcome, without a size limit, and omits no task unless that is declared
([the rule](../../mpi-logged-replay.md)).

Before that: Open. Two fixes were tried. Each gave 49, and was undone: to repeat each worker's first task too, and a complete replay after
every death, as is affordable for short tasks.

Both broke a correctly declared calibration that release 0.3.0 survives. Each of its 8 members writes a file of its own and
answers 0, and rank 0 reads the files after each generation. After one death in the second generation, the repeated tasks of
the first overwrote 1 and 4 of those files, with status 0. Its first task and answer have the form of an acknowledged set-up
message, so the messages cannot tell the two programs apart.

To avoid it: set `prologue_messages`, or give the set-up another tag.

## Cost

None.
