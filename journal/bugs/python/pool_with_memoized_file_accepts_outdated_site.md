# Pool with memoized file accepts outdated site

Class: wrong answer. Found by: developer.
Test: `tests/cases/bugs/python/pool_with_memoized_file_accepts_outdated_site.sh`.

## Symptom

A Pool's function memoizes a file. The script rewrites it between calls, and another site keeps its outdated copy. 12 results came
from that copy, with status 0.

## Cause

The other site's file has not changed, so its worker keeps the cache, and no later unit reads or reports the file.

## Fix

Open: a worker would have to report every file that its process has read, in each call. But a script may rewrite a file that later
calls do not use, and those must not be refused.

To avoid it: pass values that change as arguments, or copy the file to every site before the call.

## Cost

None.
