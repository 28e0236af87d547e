# Memo dictionary discards checkpoint

Class: lost data. Found by: tester, clients.
Test: `tests/cases/bugs/python/memo_dictionary_discards_checkpoint.sh`.

## Symptom

A checkpoint has a lambda that calls a function of the script, which fills a global dict as a cache. The worker is
killed once, on day 19 of 20.

Expected: the unit continues from a checkpoint.

## Cause

A checkpoint is continued only if the global variables of its lambdas have their saved values, and the new worker's
cache is empty. The unit starts again, with a message in the site's log. If no worker lives as long as the unit, it
never ends. Release 0.3.0 continued it, with a copy of the dict.

## Fix

Open: a cache cannot be told from a unit's state, or from the record of a process's set-up. Restoring the variables gave
wrong answers, and copies for the lambda would skip a set-up too
(python/checkpoint_restores_setup_flag_of_dead_worker).

cff92059 restored only dicts of numbers or arrays that no other function uses, and was undone. It detached the unit's
references to their arrays (python/restored_cache_detaches_work_array), and copied large caches into each checkpoint
(python/checkpoint_copies_cached_terrain).

To avoid it: keep lambdas and local functions out of the checkpoint, or use `functools.cache`.

## Cost

None.
