# Side effects disable site check

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/side_effects_disable_site_check.sh`.

## Symptom

Each unit writes a report with its id in the name, as docs/files.md recommends. One site's build computes in single
precision, which gives a 9% higher storage.

Expected: every result is that of the master's build, or the job has a nonzero status.

Observed: status 0, with the results of both builds. A warning says that the site was not checked.

## Cause

ContextChecker::AdvanceCheck in ensemble/master/contexts/context_checker.cc gives a site with side effects the verdict
kUnchecked, and RecordUnchecked only records a message.

## Fix

The master holds one batch of the new context. A trusted context and then the new one repeat its first unit, and the
batch is discarded, so that the saved result and the files come from the last execution. `tests/test_lab_job.py`
compares the archived outputs with the results.

## Cost

Three more executions of one unit for each site that differs from the master's, one after the other.
