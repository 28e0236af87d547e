# Pool with memoized file accepts outdated site

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/python/pool_with_memoized_file_accepts_outdated_site.sh`.

## Symptom

A Pool's function memoizes a file. The script rewrites it between calls, and another site keeps its outdated copy. 12 results came
from that copy, with status 0.

## Cause

The other site's file has not changed, so its worker keeps the cache, and no later unit reads or reports the file.

## Fix

Before each call, the script compares its own versions of the files that other sites have read (`RemoteFileWatch`). A change replaces
the workers, as `cache_clear` does, and what the new ones read is compared as usual. Reporting all of a process's files in each call
would refuse a later stage that does not use the file (`pool_refuses_site_for_unused_outdated_file.sh`).

## Cost

With several sites, a `stat` for each such file at each call, and new workers at all sites after a change. They are also replaced once
those checks have taken half of the time.
