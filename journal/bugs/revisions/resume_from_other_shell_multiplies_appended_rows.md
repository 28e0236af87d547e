# Resume from other shell multiplies appended rows

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/revisions/resume_from_other_shell_multiplies_appended_rows.sh`.

## Symptom

After a resume with another unread variable, a member that appends to its own file saved 55 in place of 11.

## Cause

The check of a resume repeated the member.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
