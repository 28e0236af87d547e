# Unread fortran log is refused

Class: other. Found by: a trial (files of members).
Test: `tests/cases/bugs/files/unread_fortran_log_is_refused.sh`.

## Symptom

A Fortran model writes a log at a fixed path, with a plain OPEN, and never reads it. It prints 1,500 progress lines
while the log is open. An OpenMP loop has the same effect as those lines.

Expected: status 0, with every member saved.

Observed: status 2 before any result: "units that run at the same time write run.log and read it back".

## Cause

Fortran opens the file with O_RDWR. The tracer stops following the descriptor after 2,000 stops, or at a clone, and
FileRules::LoseDescriptor then counts it as read unless it was only appended to.

## Fix

A lost descriptor that has only overwritten its file counts as read if the file's access time changes. On a network file
system, or with `noatime`, it still always does.

## Cost

None.
