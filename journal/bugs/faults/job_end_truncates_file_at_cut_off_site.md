# Job end truncates file at cut off site

Class: lost data. Found by: work on the code (sites).
Test: `tests/cases/bugs/faults/job_end_truncates_file_at_cut_off_site.sh`.

## Symptom

Members write their files to a shared directory. A site is cut off, and another saves its members. The job ends with
status 0 while the cut-off site writes one of their files, which stays empty.

## Cause

The supervisor still reaches that site, and kills its workers 300 ms after the end.

## Fix

The saved execution leaves a [token](../../fences.md) in the file system, which holds the late one before its first mutation.

In release 0.4.0: A worker marks an execution with side effects in its `ProcessRecord`. At a normal end, its agent lets it complete that
unit, and the supervisor waits for as long as the agent reports it.

## Cost

The command can return up to one execution later, and says so after 5 s. An interruption ends the wait. A host that has
been lost silently costs such a job 5 s.
