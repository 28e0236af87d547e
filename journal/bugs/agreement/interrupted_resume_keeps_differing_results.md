# Interrupted resume keeps differing results

Class: wrong answer. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

Units have side effects. A resume with another RAIN_SCALE is cancelled. Its results stay after the variable is restored.

## Cause

Such a resume saves results without a verdict.

## Fix

Open: it is a form of ../agreement/resume_with_side_effects_accepts_changed_variable.md, whose fix was undone.

## Cost

None.
