# Resume with side effects accepts changed variable

Class: wrong answer. Found by: work on the code (agreement).
Test: `tests/cases/bugs/agreement/resume_with_side_effects_accepts_changed_variable.sh`.

## Symptom

Each member of a job of one site writes its own report, so units have side effects. The model reads RAIN_SCALE, which
has another value in the shell that resumes the job.

Expected: every result has the first value, or the resume has a nonzero status.

Observed: status 0, with results from both values.

## Cause

A saved unit with side effects is never repeated, and no checked worker is running that could compute a new unit for
comparison. The resumed context becomes `kUnchecked`.

## Fix

Closed by the recorded environment ([recorded-environment.md](../../recorded-environment.md)). Until then:

Open: an attempt kept short values in the log, and ran an unsaved unit with the earlier values and then with the new ones.
It passed this script, and was undone because it harmed correct resumes (see ../agreement/):

- a member waited for ever with a licence port that the user had corrected (resume_with_corrected_variable_hangs.md);
- any unread variable repeated members that refuse to replace their output, or that append to it
  (resume_from_other_shell_fails_finished_members.md, resume_from_other_shell_multiplies_appended_rows.md);
- the log revealed short passwords (log_stores_short_password.md);
- a mix of both environments removed other files (former_variables_remove_other_directory.md).

Repeating a saved unit would overwrite its files. Refusing every changed variable would refuse a resume with another `PATH`.
Nor would it help to know which variables the model reads: the corrected licence port is read too, and must be accepted. Only an
execution with each value tells the two apart. Repeating a saved unit on private copies of the files that it writes was not tried.

To avoid it: pass settings as arguments or in files, or resume with the same variables.

## Cost

None.
