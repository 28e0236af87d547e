# Memo dictionary discards checkpoint

Class: lost data. Found by: a trial (clients).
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

The first due checkpoint is refused with the name; with `per_process`, the unit continues (python-leaving-code.md).

## Cost

None.
