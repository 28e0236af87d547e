# Retry ignores corrected member file

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/revisions/retry_ignores_corrected_member_file.sh`.

## Symptom

A cell names each member's rainfall file. During the run, the user corrects the file of a member that has not started,
so that member fails. The user then does what table-members.md says: "`metacomm retry` computes it with the new file."

Expected: after a retry and a repetition of the command, status 0, and that member has the corrected rainfall.

Observed: the resume has status 2 and asks for a new revision, although no saved result has read the file. A retry while
the job runs fails the member again, both for a cell's file and for --input.

## Cause

FindRowsWithChangedFiles in table/member/table_resume.cc includes rows without a saved result. In a running job,
PinnedFiles::IsModified and MemberInputReader::PackInput keep the time and the stamps of the start.

## Fix

A resume is refused only for the changed files of rows that have a saved result. A retry in a running job still fails
the member again, since that job keeps the versions of its start.

## Cost

None.
