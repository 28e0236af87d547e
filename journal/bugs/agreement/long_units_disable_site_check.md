# Long units disable site check

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/long_units_disable_site_check.sh`.

## Symptom

Six units of 6 s run at two sites. One site's build computes in single precision, which gives a 9% higher storage.

Expected: every result is that of the master's build, or the job has a nonzero status.

Observed: status 0, with the results of both builds. A warning says that the site was not checked.

## Cause

ContextChecker::IsAffordable in ensemble/master/contexts/context_checker.cc skips a check that would add over 2% and 5
s, which holds for any job of under 50 waves whose unit count is a multiple of its worker count.

## Fix

IsAffordable is deleted. The end of a round waits for the first execution for 10 s plus four unit times.

## Cost

A job whose sites differ ends up to one unit time later, and so does the resume of a finished job with other variables.
