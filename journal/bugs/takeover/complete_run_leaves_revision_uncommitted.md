# Complete run leaves revision uncommitted

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/complete_run_leaves_revision_uncommitted.sh`.

## Symptom

A finished table run with two local replicas is repeated with another argument and --accept-changes. No unit has to run.

Expected: after exit status 0, the export has the 4 saved results.

Observed: the run has status 0, but export, limit and retry have status 2: "the output directory holds a different run:
table.bin differs from the log". `verify` notes about 430 bytes that are not known to be committed.

## Cause

MasterCore::CheckEnd in ensemble/master/master_core.cc does not wait for the commit of the generation and job records
that this master has appended, and no agent commits the end of this run.

## Fix

MasterCore::CheckEnd waits for the commit of all records that precede the end.

## Cost

None measured.
