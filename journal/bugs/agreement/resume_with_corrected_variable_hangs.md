# Resume with corrected variable hangs

Class: crash or hang. Found by: a trial (site checks).
Test: `tests/cases/bugs/agreement/resume_with_corrected_variable_hangs.sh`.

## Symptom

A resume with a corrected LICENSE_PORT stayed at 11 of 20 members.

## Cause

The check of a resume ran a member with the earlier port.

## Fix

That check is undone.

## Cost

../agreement/resume_with_side_effects_accepts_changed_variable.md is open again.
