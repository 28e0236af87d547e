# Site that changes noisy field is accepted

Class: wrong answer. Found by: developer, agreement.
Test: `tests/cases/bugs/known/site_that_changes_noisy_field_is_accepted.sh`.

## Symptom

A Monte Carlo model seeds itself, and its result varies by up to 5% between executions. One site has an outdated data
file, which makes its results 1,000 times as large.

Expected: every result is within 10% of that of the master's data, or the job has a nonzero status.

Observed: status 0, and about half of the results are 1,000 times too large.

## Cause

In ensemble/context/reproduction.cc, an element that varies by over 1e-3 between executions gives only a warning.

## Fix

If the sites have the same programs, libraries and operating system, and their units have read one data file with
different contents, a varying field fails if it differs by over 30 times its variation, and by over a factor of 5. The
run time of one program seldom does.

## Cost

At least four repetitions before a refusal.
