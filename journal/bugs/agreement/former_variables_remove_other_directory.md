# Former variables remove other directory

Class: lost data. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/former_variables_remove_other_directory.sh`.

## Symptom

After a resume with a new WORK and RUN_NAME, a member removed another study's files.

## Cause

The check of a resume unset only RUN_NAME.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
