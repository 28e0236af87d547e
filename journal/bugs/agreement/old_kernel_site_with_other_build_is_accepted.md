# Old kernel site with other build is accepted

Class: wrong answer. Found by: a trial (known bugs).
Test: `tests/cases/bugs/agreement/old_kernel_site_with_other_build_is_accepted.sh`.

## Symptom

One site has the system calls of Linux 3.10, so it is not observed. Its build computes in single precision, which gives
a 9% higher storage. Every setting has its default.

Expected: every result is that of the master's build, or the job has a nonzero status.

Observed: status 0, with the results of both builds. A warning says that the site was not checked.

## Cause

ContextChecker::AdvanceCheck in ensemble/master/contexts/context_checker.cc gives an unobserved site the verdict
kUnchecked, although it knows that the executables differ, and RecordUnchecked only records a message.

## Fix

An unobserved site is checked like one with side effects, and by a saved unit if no unsaved one is left. It
no longer disables the other sites' checks. `tests/test_lab_job.py` has such a site.

## Cost

Three more executions of one unit for each site that differs from the master's, one after the other.
