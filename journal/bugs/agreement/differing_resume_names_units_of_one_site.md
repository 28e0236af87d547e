# Differing resume names units of one site

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

Two sites whose units have side effects are resumed with another RAIN_SCALE. The job ends with status 0 and results of both values.

## Cause

Both sites have the new value, so they agree with each other.

## Fix

Open: it is a form of ../agreement/resume_with_side_effects_accepts_changed_variable.md, whose fix was undone.

## Cost

None.
