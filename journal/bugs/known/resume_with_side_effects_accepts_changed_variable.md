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

The log keeps short values, which their 32-bit digests would reveal anyway. A resumed worker runs an unsaved unit with the
earlier short values, and then with its own. `resume_with_side_effects_accepts_harmless_variables.sh` is a correct resume.
Long values remain open: resume_with_side_effects_accepts_long_variable.md.

## Cost

A resume with side effects and another short value runs one unit three more times.
