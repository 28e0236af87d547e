# Refilled cache is refused

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/files/refilled_cache_is_refused.sh`.

## Symptom

Members share a cache outside ~/.cache. Every fifth refills it, by a rename, with the same value and a new comment. The
others read it without a lock.

Expected: status 0, and every member is saved.

Observed: status 2, for a conflict. Release 0.3.0 completes this run.

## Cause

Reading a file without writing it is a conflict once two units have left different contents there.

## Fix

A rename from a temporary name that no other unit has used, over contents that other units have read, is a refill,
unless the unit has read a file that is newer than those contents (files/edit_reaches_results_through_cache). The path
still causes a conflict once two successive units leave different contents there.

## Cost

A stale output is missed if the model renames it from a unique name, and no two successive units ever write it.
