# Locked cache with rewritten key is refused

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/files/locked_cache_with_rewritten_key_is_refused.sh`.

## Symptom

Under flock, a member rebuilds forcing.txt unless the previous member had the same scenario. It then records its own
scenario in last_scenario.txt, and reads forcing.txt.

Expected: status 0 with correct results, since units may share a file under their own lock.

Observed: A correct keyed cache under flock ends with status 2 if each member records its key (echo > key, or >>
history.log), or if the key is a symbolic link.

## Cause

file_rules.cc HasReadKeyOf: a key that the reader also writes (outputs_.contains) is no key; FinishOutputRead
(95e8792e).

## Fix

Any shared state that the reader has read counts as a key, also if it then writes it. A writer that makes a symbolic
link has no work file.

## Cost

A stale output under a lock is missed if members also edit a shared file in place, or make a link.
