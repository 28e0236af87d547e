# Unobserved members with database run twice

Class: other. Found by: a trial (member files).
Test: `tests/cases/bugs/files/unobserved_members_with_database_run_twice.sh`.

## Symptom

With observe = false, each member of a stochastic model inserts one row into a shared SQLite database.

Expected: status 0, and one row for each member.

Observed: observe = false, members share an SQLite database: each worker executes three successful members a second time
(52 rows for 40 members, status 0); if the model is stochastic, the run ends with status 2.

## Cause

member_runner.cc FindUnobservedConflict, presumed_inputs.cc ReportFiles: any file read after two closes is contended
unless a word is flock; no test for noise or side effects (a13ab319).

## Fix

The inference from inotify events is removed.

## Cost

Four cases without the observer are open again; see files/conflict_without_observer_is_missed.
