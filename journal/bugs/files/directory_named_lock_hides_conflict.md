# Directory named lock hides conflict

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/files/directory_named_lock_hides_conflict.sh`.

## Symptom

Each member creates its own directory for the results of a navigation lock, "lock_ROW". Members also write their
parameter to one path, and the model reads it back.

Expected: every result is that of its own row, or the job has a nonzero status.

Observed: status 0, and most members save another member's value.

## Cause

FileRules::CreateEntry and IsProtectedByLock in ensemble/observer/file_rules.cc take any created name with the word
"lock" for a lock that protects every file, although no two units share it.

## Fix

A lock that was held from before the attempt's own write protects the file only if no other unit has written it since.
That also covers `flock` on a file of the unit's own.

## Cost

None.
