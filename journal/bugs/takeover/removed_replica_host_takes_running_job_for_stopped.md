# Removed replica host takes running job for stopped

Class: wrong answer. Found by: an independent tester.
Test: `tests/cases/bugs/takeover/removed_replica_host_takes_running_job_for_stopped.sh`.

## Symptom

On a replica's host that a later launch had dropped, `cancel` had status 0 while the job ran.

## Cause

It trusted the end that this copy had recorded.

## Fix

A stopped replica asks the other holders whether the run is live.

## Cost

One ssh call to each of them.
