# Unobserved resume misses partial edit

Class: wrong answer. Found by: work on the code (master).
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

[Observed or declared](../../observed_or_declared.md): the file is a declared input, which is compared after every attempt.

## Cost

None.
