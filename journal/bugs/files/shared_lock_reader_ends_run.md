# Shared lock reader ends run

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/shared_lock_reader_ends_run.sh`.

## Symptom

Members share a file with the best score so far under a reader-writer lock: each reads it under `flock -s`, for its log
only, and some rewrite it under `flock -x`. No result depends on the file. CONTROL=1 lets the readers take an exclusive
lock.

Expected: status 0, with every member saved.

Observed: status 2, "a unit has read best.txt without writing it, and other units leave different contents there".

## Cause

FileRules::LockFile puts only exclusive locks into held_locks_, so RecordForeignRead finds no protecting lock.

## Fix

Any lock on another small file that is still open exempts the read of another unit's file.

## Cost

None known; not measured.
