# Resume check removes other files

Class: lost data. Found by: work on the code (review).
Test: `tests/cases/bugs/agreement/resume_check_removes_other_files.sh`.

## Symptom

Members replace their files in `$WORK/$RUN`. A resume with another WORK and a new RUN replaced a file of another job.

## Cause

The first fix of resume_with_side_effects_accepts_changed_variable.md restored the short values and kept the new long ones,
so a member ran with variables that the user never had.

## Fix

That fix is undone.

## Cost

resume_with_side_effects_accepts_changed_variable.md is open again.
