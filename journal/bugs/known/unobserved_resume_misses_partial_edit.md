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

Open: without tracing, nothing shows which process has used a file. Watching the directories with inotify was tried
(a13ab319), and passed this case. It was undone, because its events name no process: another job's reads made a file an
input (observation/unobserved_program_takes_input_of_other_job).

To avoid it: name the file as an argument of the command, or add `--recompute` after an edit.

## Cost

None.
