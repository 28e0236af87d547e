# Unread file beside cell file fails members

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/unread_file_beside_cell_file_fails_members.sh`.

## Symptom

The cells name rain/storm.txt. During the run, the user saves rain/notes.txt, which no cell names and no member reads.

Expected: status 0, with every member saved.

Observed: every later member fails with "files that cells name were modified after the run started, such as
rain/notes.txt", and the run ends with status 1.

## Cause

MemberStager::StageMember tests PinnedFiles::IsModified for each file of the directory around the named one, whether or
not the member reads it.

## Fix

Only what the cell itself names is tested before staging. The files around it are compared only if the member reads
them.

## Cost

None.
