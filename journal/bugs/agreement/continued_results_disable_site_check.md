# Continued results disable site check

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/continued_results_disable_site_check.sh`.

## Symptom

Two units run at two sites, and each is continued from a checkpoint after its worker was killed. One site's build has
another constant, which gives a 10% higher value.

Expected: every result is that of the master's build, or the job has a nonzero status.

Observed: status 0, with the results of both builds.

## Cause

A continued result is no reference unit, and ContextChecker::Update in ensemble/master/contexts/context_checker.cc
checks nothing while there is none.

## Fix

If no saved result can serve, a trusted context computes one of the new context's units from its start, and the new
context must reproduce that.

## Cost

Two executions instead of none.
