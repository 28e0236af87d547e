# Added check reads base file

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/added_check_reads_base_file.sh`.

## Symptom

The shared model directory still has model.lst of a manual run, with "Normal termination". Each member overwrites it,
and one member diverges with exit status 0. The user resumes with the --check of docs/tables.md, which reads model.lst.

Expected: status 2, "does not pass the added --check ... or lacks a file that the check reads".

Observed: status 0 without a message. The diverged member stays saved, and the check counts as applied to it.

## Cause

RunCheckCommand in cli/launch/saved_result_check.cc writes every inline shared input into the check's directory, also
one that the member has overwritten, so the check reads the base file for every member.

## Fix

The check's directory gets the staged scripts and programs, of any size, and no staged data file, which the member may
have overwritten.

## Cost

An added check needs an absolute path for a data file that is not saved.
