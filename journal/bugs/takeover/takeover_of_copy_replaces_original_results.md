# Takeover of copy replaces original results

Class: lost data. Found by: the bug cases, with `fsync` stalled for longer than `reissue_timeout`.
Test: `tests/cases/bugs/takeover/takeover_of_copy_replaces_original_results.sh`.

## Symptom

A copy of an output directory runs at the same path on another host, and its configuration still has the original's
`master_host`. After a takeover, the original has the copy's log, and has lost its own results.

## Cause

The new supervisor restarts the origin's agent over ssh to `master_host`. The agent tested only the run id, which a copy
shares with its original, and then followed the new master.

## Fix

The origin's connector gets the launcher's host name, and refuses a directory whose `job.json` has another `origin_host`.

## Cost

None.
