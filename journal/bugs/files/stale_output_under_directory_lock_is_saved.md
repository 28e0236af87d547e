# Stale output under directory lock is saved

Class: wrong answer. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/files/stale_output_under_directory_lock_is_saved.sh`.

## Symptom

Members take turns in one project directory, under `flock`. For every fifth, the model stops early with status 0.
CONTROL=1 has one worker and no lock.

Expected: no member is saved with another member's value, or the job has a nonzero status.

Observed: status 0 without a warning, as with release 0.3.0. Another instance of
files/stale_output_of_previous_unit_is_saved.

## Cause

FileRules::RecordForeignRead exempts every read under an exclusive lock, also of a file that each other unit truncates,
writes and reads back.

## Fix

A path is a work file once two successive units have each replaced it unread, and read back different contents. Reading
it without writing it is then a conflict under a lock too. A shared score is read before it is rewritten, and so is no
work file. A reader that also reads or tests another file of the same writer, such as a cache's key, is exempt.

## Cost

One more update of the writer mark for each shared file that an attempt reads back.
