# Python resume skips pending rewrite

Class: lost data. Found by: a trial (replicas and scheduling).
Test: `tests/cases/bugs/python/python_resume_skips_pending_rewrite.sh`.

## Symptom

The job is cancelled while a second execution has truncated the file of a saved unit. The repeated script returns, and the
file stays empty.

## Cause

A script started no master if every unit was saved.

## Fix

A [fence](../../fences.md) lets the second execution write only after the master has logged that it rejects the first result.

In release 0.4.0: It starts one if the log has such a unit (`HasProvisionalOutcomes`).

## Cost

That unit runs again. A Pool's calls do not wait for it (pool_map_returns_during_second_execution).
