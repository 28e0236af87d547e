# Short run leaves replicas without table

Class: other. Found by: a trial (histories).
Test: `tests/cases/bugs/takeover/short_run_leaves_replicas_without_table.sh`.

## Symptom

A short table run with replicas ends with status 0. In some launches the end is committed without the wait for
table.bin, so export fails on the replicas' hosts. It is a race, so four loops start new runs for 25 s.

Expected: `metacomm export` works on a replica's host with the original output path (docs/takeover.md).

## Cause

The wait for the table used a list of voters that a timer updates, and that was still empty after a very short launch.

## Fix

It reads the master's record.

## Cost

None.
