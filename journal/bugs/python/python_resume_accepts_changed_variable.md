# Python resume accepts changed variable

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

A Python function with side effects reads RAIN_SCALE in each call. A resume with another value gives only a warning.

## Cause

No saved unit can be repeated.

## Fix

Open: it is a form of ../agreement/resume_with_side_effects_accepts_changed_variable.md, whose fix was undone.

## Cost

None.
