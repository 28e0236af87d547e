# Resume with side effects accepts long variable

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/known/resume_with_side_effects_accepts_long_variable.sh`.

## Symptom

As in resume_with_side_effects_accepts_changed_variable.md, but the variable had a long value. The run has status 0 and a
warning.

## Cause

The log has only the digest of a long value, which may be a credential.

## Fix

Open: no execution can have the earlier value. Refusing every changed variable would refuse a resume with another `PATH`.
Short values that have changed with it are not compared either (resume_check_removes_other_files.md).

To avoid it: pass settings as arguments or in files, or resume with the same variables.

## Cost

None.
