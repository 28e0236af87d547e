# Stale output under directory lock is saved

Class: wrong answer. Found by: tester, fixes of member files.
Test: `tests/cases/bugs/member_files/stale_output_under_directory_lock_is_saved.sh`.

## Symptom

Members take turns in one project directory, under `flock`. For every fifth, the model stops early with status 0.
CONTROL=1 has one worker and no lock.

Expected: no member is saved with another member's value, or the job has a nonzero status.

Observed: status 0 without a warning, as with release 0.3.0. Another instance of
known/stale_output_of_previous_unit_is_saved.

## Cause

FileRules::RecordForeignRead exempts every read under an exclusive lock, also of a file that each other unit truncates,
writes and reads back.

## Fix

Open. The members make the same system calls as correct ones that share a best score under a lock, where each reads the
file and some rewrite it first. Refusing the one would refuse the other.

## Cost

None.
