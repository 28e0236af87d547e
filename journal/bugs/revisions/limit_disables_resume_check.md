# Limit disables resume check

Class: wrong answer. Found by: a trial (recovery).
Test: `tests/cases/bugs/revisions/limit_disables_resume_check.sh`.

## Symptom

The user limits a finished run, retries the units below the limit, and resumes with another variable. The resume is not checked,
and has status 0. After `limit --undo`, the export has results of both values.

## Cause

The master selected a reference unit above the limit, and its reader hid those units.

## Fix

`ContextService::LoadReference` reads all units.

## Cost

None.
