# Growing cache forks for each submit

Class: crash or hang. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/python/growing_cache_forks_for_each_submit.sh`.

## Symptom

A function looks up a catchment through functools.cache. The script uses the same look-up to select the catchments that
it submits. The limit of open files is 256 here, to keep the case small; the usual 1,024 needs 1,020 submissions.
CONTROL=1 fills the cache before the first submission.

Expected: the sum of a serial loop.

Observed: OSError, "Too many open files". With a higher limit, the script forks once for each submission and repeats
every unit serially: 300 units of 50 ms on 8 workers take 20 s, not 2.7 s.

## Cause

Pool._add_call has memoized_digest in the key of its CheckSchedule, and each new entry of the cache changes that. So
every call is a first call, with a forked ScriptCheck that lives until its result arrives.

## Fix

Only a change of a memoized result that an earlier call has seen requires a check. A new result gets an optional one,
within a time budget (`_check_schedule.py`). A function has at most 8 pending checks.

## Cost

Only the first 16 results of each cache are compared.
