# Log stores short password

Class: security. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/log_stores_short_password.sh`.

## Symptom

The log had short values of variables such as SSHPASS in plain text.

## Cause

The check of a resume kept short values, and did not recognize such names.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
