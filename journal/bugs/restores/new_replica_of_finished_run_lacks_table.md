# New replica of finished run lacks table

Class: other. Found by: tester, backups and rebuilds.
Test: `tests/cases/bugs/restores/new_replica_of_finished_run_lacks_table.sh`.

## Symptom

A table run with replicas has finished. The user replaces a replica's host, and repeats the command, with status 0. The
launch ends before the new replica has copied table.bin. After the loss of the master's host, its export fails.

Expected: `metacomm export` works on a replica's host with the original output path (docs/takeover.md).

Observed: the export fails on that host.

## Cause

Probably the launch ends before the replica has copied the master's files.

## Fix

Open. No fix has been tried.

## Cost

Unknown.
