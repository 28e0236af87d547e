# Append prevents copy of missing results

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/append_prevents_copy_of_missing_results.sh`.

## Symptom

Rows are appended to a running job, and a replica's host finishes it. The first command resumes the job to copy the results, and is
refused with status 2 for its shorter table.

## Cause

`FetchMissingResults` installed the table that the command had read at its start.

## Fix

If another command has changed the launch plan's program, the resume keeps the stored table.

## Cost

None.
