# Recompute keeps failed attempts

Class: other. Found by: a trial (core).
Test: `tests/cases/bugs/revisions/recompute_keeps_failed_attempts.sh`.

## Symptom

A long unit has failed twice with a wrong model, and its third attempt runs. The user cancels the job, corrects the
model, lowers max_attempts to 2, and gives --recompute. There is no fault.

Expected: the corrected model computes the unit, and the status is 0.

Observed: status 1. Revision 2 saves the failure "the unit used up its attempts before the master restarted", and never
runs the unit. With an unchanged max_attempts, the corrected model gets one attempt instead of three.

## Cause

ExperimentGuard::ResolveSavedResults discards only the units that have an outcome, and RevisionChecker::BeginRevision
none, so LogState::attempts keeps the failures and losses of the earlier program.

## Fix

A new revision clears the log's attempt counts.

## Cost

None measured.
