# Unobserved resume misses partial edit

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/known/unobserved_resume_misses_partial_edit.sh`.

## Symptom

With observe = false, a C model reads its unit's line of rain.txt, which its command does not name. All lines but the
first are edited between a cancellation and the resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0, with results from both versions.

## Cause

Without the observer, only the files that the command names are compared. The resume repeats unit 0, which the edit does
not affect.

## Fix

That of unobserved_program_misses_edit_during_run: the log has the files that units read, and a resume compares them.

## Cost

None further.
