# Cache of library call discards checkpoint

Class: lost data. Found by: developer, clients.
Test: `tests/cases/bugs/python/cache_of_library_call_discards_checkpoint.sh`.

## Symptom

A checkpoint has a lambda that calls a function of the script, which caches the results of a library in a global dict.
After a kill, the unit starts again, with a message in the site's log. Release 0.3.0 continued it.

## Cause

A checkpoint is not continued if a global variable that its functions use has changed
(python/memo_dictionary_discards_checkpoint).

## Fix

Open: `cache[key] = library.function(key)` looks alike for three functions. For a pure one, any treatment is right. If it
sets the library up, a restored dict skips the set-up; that was tried
(python/checkpoint_restores_setup_flag_of_dead_worker). If it draws a number, an empty dict changes the unit's draws
in mid-run. Only a new start is right for all.

Calling the function again for each saved key, and comparing the values, was rejected without code. If they differ, the
new start must keep those entries for a set-up, and drop them for `storage[cell] += 1`.

To avoid it: keep lambdas and local functions out of the checkpoint, or use `functools.cache`.

## Cost

None.
