# Cache clear logs function again

Class: other. Found by: tester, rebuilds and Python fixes.
Test: `tests/cases/bugs/python/cache_clear_logs_function_again.sh`.

## Symptom

After each `cache_clear`, the function is logged again with its variables: 77 MB in 20 generations for an array of 4 MB.

## Cause

The id of that call is part of the function's package, as a changed variable would be.

## Fix

Open: it is the cost of python/pool_keeps_cache_of_directory_listing, a wrong answer. A call's other parts are the key by
which a repeated script finds it, so the id needs a new field in the log. That was not attempted.

To avoid it: pass large arrays as `shared`.

## Cost

None.
