# Refilled cache is refused

Class: other. Found by: developer, members.
Test: `tests/cases/bugs/known/refilled_cache_is_refused.sh`.

## Symptom

Members share a cache outside ~/.cache. Every fifth refills it, by a rename, with the same value and a new comment. The
others read it without a lock.

Expected: status 0, and every member is saved.

Observed: status 2, for a conflict. Release 0.3.0 completes this run.

## Cause

Reading a file without writing it is a conflict once two units have left different contents there.

## Fix

Open: the system calls equal those of a member that reads the previous member's stale output, which gives a wrong
answer.

To avoid it: fill the cache with equal bytes, read it under a lock, or keep it below `~/.cache`.

## Cost

Unknown.
