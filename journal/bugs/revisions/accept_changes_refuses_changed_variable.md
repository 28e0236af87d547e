# Accept changes refuses changed variable

Class: other. Found by: a trial (site checks).
Test: `tests/cases/bugs/revisions/accept_changes_refuses_changed_variable.sh`.

## Symptom

A resume with another RAIN_SCALE and `--accept-changes` had status 2.

## Cause

The resume saved results before its check failed, and those were disputed.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
