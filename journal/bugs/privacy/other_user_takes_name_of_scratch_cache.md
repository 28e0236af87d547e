# Other user takes name of scratch cache

Class: security. Found by: a tester of the fixes (members).
Test: `tests/cases/bugs/privacy/other_user_takes_name_of_scratch_cache.sh`.

## Symptom

Another user creates the directory for a large shared input in `/dev/shm`, and the job stalls.

## Cause

Its name is fixed, and `AcquireSharedDirectory` throws for that of another user.

## Fix

Open. To avoid it: give `--scratch-directory` a directory of your own.

## Cost

None.
