# Late site ends pool with changing file

Class: other. Found by: a trial (users' scripts).
Test: `tests/cases/bugs/python/late_site_ends_pool_with_changing_file.sh`, a race: 6 of 15 runs failed without the fix, and
none of 12 with it.

## Symptom

A script rewrites a data file before each call of its Pool, and a second site joins. The run is refused for that file.

## Cause

A worker may have cached what it read in a site's check, so its later batches report those files too. The batch of the
next call then had two versions of the file.

## Fix

The worker no longer reports those data files once it has dropped its caches after a change.

## Cost

None.
