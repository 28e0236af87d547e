# Recompute after killed script is ignored

Class: wrong answer. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/recompute_after_killed_script_is_ignored.sh`, and `tests/python/test_python_scripts.py`.

## Symptom

The script of a Pool is killed, and its job goes on. With `recompute=True`, the next script gets the earlier results. After a
correction, it is refused with the advice to add that option.

## Cause

A script that joins a running job dropped `recompute` and `accept_changes` without a message.

## Fix

It is refused, with the advice to cancel that job, unless the job was itself started with `recompute=True`. A refusal of a
change has the same advice. The script does not cancel the job, which another script may be using.

## Cost

None.
