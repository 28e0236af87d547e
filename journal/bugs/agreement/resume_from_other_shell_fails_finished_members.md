# Resume from other shell fails finished members

Class: lost data. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/resume_from_other_shell_fails_finished_members.sh`.

## Symptom

A resume with another unread variable failed three finished members, and emptied their logs.

## Cause

The check of a resume repeated members that refuse to replace their output.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
