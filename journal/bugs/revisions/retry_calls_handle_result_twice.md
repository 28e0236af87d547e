# Retry calls handle result twice

Class: wrong answer. Found by: a trial (sites and checkpoints).
Test: `tests/cases/bugs/revisions/retry_calls_handle_result_twice.sh`.

## Symptom

Unit 1 of 100 fails. The cause is repaired, and `metacomm retry` is given while the job runs. The program counts the
calls of handle_result, as it would to write its summary after the last unit.

Expected: the master that ends the job has 100 calls, one for each unit.

Observed: it has 101. Unit 1 is handled as failed and then as saved, so the 100th call precedes the last result.

## Cause

ExperimentGuard::ApplyRetries (ensemble/master/experiment_guard.cc) restarts the master only if a saved unit is retried
or the program adds units. Confirmed by the code's own comment; the control has no retry.

## Fix

A retry of a failure also restarts a master with handle_result.

## Cost

One restart of the master.
