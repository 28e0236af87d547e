# Cache of library call discards checkpoint

Class: lost data. Found by: work on the code (clients).
Test: `tests/cases/bugs/python/cache_of_library_call_discards_checkpoint.sh`.

## Symptom

A checkpoint has a lambda that calls a function of the script, which caches the results of a library in a global dict.
After a kill, the unit starts again, with a message in the site's log. Release 0.3.0 continued it.

## Cause

A checkpoint is not continued if a global variable that its functions use has changed
(python/memo_dictionary_discards_checkpoint).

## Fix

The first due checkpoint is refused with the name; with `per_process`, the unit continues (python-leaving-code.md).

## Cost

None.
