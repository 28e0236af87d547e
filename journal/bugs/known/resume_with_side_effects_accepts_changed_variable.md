# Resume with side effects accepts changed variable

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

Each member of a job of one site writes its own report, so units have side effects. The model reads RAIN_SCALE, which
has another value in the shell that resumes the job.

Expected: every result has the first value, or the resume has a nonzero status.

Observed: status 0, with results from both values.

## Cause

A saved unit with side effects is never repeated, and no checked worker is running that could compute a new unit for
comparison. The resumed context becomes `kUnchecked`.

## Fix

Open: repeating a saved unit would overwrite its files, and refusing every changed variable would refuse ordinary
resumes.

To avoid it: pass settings as arguments or in files, or resume with the same variables.

## Cost

Unknown.
