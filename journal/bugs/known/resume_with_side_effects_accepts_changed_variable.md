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

Open: the log has only digests of the earlier values, which may be credentials, so no execution can have them. Three
fixes were rejected without a trial. Repeating a saved unit would overwrite its files with wrong numbers. Running a new
unit without the changed variables would make `rm -r $WORK/$ID` act on other paths. Refusing every changed variable, or
those that the model's files name, would refuse a resume with another `PATH` or scratch directory.

To avoid it: pass settings as arguments or in files, or resume with the same variables.

## Cost

Unknown.
