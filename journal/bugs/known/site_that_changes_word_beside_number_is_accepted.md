# Site that changes word beside number is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_that_changes_word_beside_number_is_accepted.sh`.

## Symptom

One site has an outdated levee height, so its members print "stage 7 flooded" in place of "stage 7 safe".

Expected: every result is that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results have the wrong word.

## Cause

The words of a text can fail a site only if the text is short and has no numbers.

## Fix

If the sites have the same programs, libraries and operating system, and their units have read one data file with
different contents, the words of a short text that is no log are compared, also beside numbers.

## Cost

At least four repetitions before a refusal.
