# Edit of unread staged file refuses append

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/revisions/edit_of_unread_staged_file_refuses_append.sh`.

## Symptom

The shared input has one forcing file per basin, and each member archives its output in a file of its own. After the
members of basin 1 are saved, the user corrects basin 2's file, which none of them has read, and appends its rows.
CONTROL=1 corrects the file before the first run.

Expected: status 0, with every member saved.

Observed: status 2, "differs ... in: the new file shared input basin_2.txt", although that file is not new.

## Cause

DescribeStagedFile now reports the modification time as the change time, so the file counts as a replacement of
basin_1.txt, which units with side effects cannot check.

## Fix

A staged file can be a replacement only if a listing has changed. Its newer time alone causes a check, where one is
possible.

## Cost

None known; not measured.
