# Cache clear logs function again

Class: other. Found by: a trial (rebuilds and Python fixes).
Test: `tests/cases/bugs/python/cache_clear_logs_function_again.sh`.

## Symptom

After each `cache_clear`, the function is logged again with its variables: 77 MB in 20 generations for an array of 4 MB.

## Cause

The id of that call is part of the function's package, as a changed variable would be.

## Fix

The id of the clearing is in the call's record, not in the function: 5 MB instead of 77 MB (python-process-version.md).

## Cost

None.
