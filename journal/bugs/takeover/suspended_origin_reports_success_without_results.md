# Suspended origin reports success without results

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/suspended_origin_reports_success_without_results.sh`.

## Symptom

The master's host is suspended, a replica takes over and ends the job, and the first host continues while the others
stop. `metacomm run` has status 0 and the state `complete`, with 1 of 20 results in the output directory.

## Cause

`JobMonitor::CheckMaster` ended the job on another holder's report of its master's exit. The origin's agent had not yet
noticed the takeover, so `Leadership::AnnounceStop` compared its log with itself.

## Fix

A supervisor takes status 0 or 1 only from its own holder: from that holder's master, or from its `Leadership`, which
compares the logs.

## Cost

None.
