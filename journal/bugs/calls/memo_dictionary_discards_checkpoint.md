# Memo dictionary discards checkpoint

Class: lost data. Found by: tester, clients.
Test: `tests/cases/bugs/calls/memo_dictionary_discards_checkpoint.sh`, and `tests/python/test_python_checkpoints.py`.

## Symptom

A checkpoint has a lambda that calls a function of the script, which fills a global dict as a cache. The worker is
killed once, on day 19 of 20.

Expected: the unit continues from a checkpoint.

## Cause

A checkpoint is continued only if the global variables of its lambdas have their saved values, and the new worker's
cache is empty. The unit starts again, with a message in the site's log. If no worker lives as long as the unit, it
never ends. Release 0.3.0 continued it, with a copy of the dict.

## Fix

Restoring a variable is wrong only if it records something outside the checkpoint, such as a library's set-up
(bindings/checkpoint_restores_setup_flag_of_dead_worker). So a changed dict of numbers or arrays is restored if only the
checkpoint's functions use it, and those reach no handle and only computational modules (`numeric_caches.py`).

## Cost

Such a dict is part of each checkpoint, as in release 0.3.0. calls/cache_of_library_call_discards_checkpoint remains.
