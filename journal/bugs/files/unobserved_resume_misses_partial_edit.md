# Unobserved resume misses partial edit

Class: wrong answer. Found by: developer, master.
Test: `tests/cases/bugs/files/unobserved_resume_misses_partial_edit.sh`.

## Symptom

With observe = false, a C model reads its unit's line of rain.txt, which its command does not name. All lines but the
first are edited between a cancellation and the resume.

Expected: every result has the first version's value, or the resume has a nonzero status.

Observed: status 0, with results from both versions.

## Cause

Without the observer, only the files that the command names are compared, and no saved unit is repeated. So a named file
that appears during a launch also passes for an output
(`test_new_file_that_changes_the_results_of_a_killed_launch_is_refused`).

## Fix

Open. Comparing every file of the working directory would refuse a resume after an edit of unread notes. Only repeating
all saved units would show every edit, and repeating one overwrites its files
(agreement/unobserved_resume_overwrites_file_of_saved_unit). A new named file is also what a program's own summary looks
like. inotify was tried (a13ab319), and undone because another job's reads made a file an input
(files/unobserved_program_takes_input_of_other_job).

The prototype of files/unobserved_program_misses_edit_during_run saved no result of the edited file, and was dropped for
the reason given there. It was not tried to compare interposed reads only for changes between two launches.

To avoid it: name the file as an argument of the command, or add `--recompute` after an edit.

## Cost

None.
