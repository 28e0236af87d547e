# Reinstall in unused directory stalls job

Class: other. Found by: work on the code (members).
Test: `tests/cases/bugs/revisions/reinstall_in_unused_directory_stalls_job.sh`.

## Symptom

As in revisions/identical_reinstall_stalls_job, for a program in a directory from which no member has used anything.

## Cause

No digest of the program's earlier contents was recorded.

## Fix

[The snapshot](../../code_snapshot.md) has the code, its links and its names from before the change.

## Cost

None.
