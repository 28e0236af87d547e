# Crash of discarded unit is saved

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/revisions/crash_of_discarded_unit_is_saved.sh`.

## Symptom

A calibration has two rounds of one unit. Unit 0 returns a bad value once, from which unit 1 gets an input that makes it
crash after 8 s. Meanwhile unit 0 is retried, which discards round 2. max_attempts is 1.

Expected: both units run again and are saved, and the job ends with status 0.

Observed: the crash is saved as the failure of unit 1, which the job no longer has ("saved 0 of 1, 1 failed"). The run
and every resume are refused with status 2: "unit 1 is not added before its outcome".

## Cause

SiteDispatcher::HandleWorkerDeath (ensemble/site/site_dispatcher_failures.cc) charges the unit id without the check of
the generation that HandleReturn has, and LeaseScheduler::FailUnit does not check that the unit exists. Confirmed by the
control, in which the discarded unit returns an error instead of crashing.

## Fix

The dispatcher records which of a worker's units were discarded since their assignment, and charges no death to those.
The master ignores attempts of units beyond the job's unit count.

## Cost

None known; not measured.
