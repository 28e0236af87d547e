# Appended rows take spooled results

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/appended_rows_take_spooled_results.sh`.

## Symptom

The user backs up a finished table run that has an ssh site, and appends rows. The master's host dies before any of them
is saved. The user restores the backup, which has every saved result, and appends other rows.

Expected: every exported row has the result of its own parameters, or the run is refused.

Observed: status 0 without a warning, but rows of the second table have results of the first one.

## Cause

Appended rows begin no generation (ExperimentGuard::RecordExtendedTable and ReconcileJob), so the results that the
site's gateways have spooled for the first rows are valid for the restored log. MasterNode::CheckCommitPoint compares
only acknowledged results, and there were none.

## Fix

Each launch begins a generation that discards the units beyond the log's count, and those without an input hash or an
outcome. Generation ids include the log's chained hash, so those of a lost launch are unknown, and their results stale.

## Cost

One record per launch.
