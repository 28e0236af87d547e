# New replica of finished run lacks table

Class: other. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/takeover/new_replica_of_finished_run_lacks_table.sh`.

## Symptom

A table run with replicas has finished. The user replaces a replica's host, and repeats the command, with status 0. The
launch ends before the new replica has copied table.bin. After the loss of the master's host, its export fails.

Expected: `metacomm export` works on a replica's host with the original output path (docs/takeover.md).

Observed: the export fails on that host.

## Cause

The agents of the holders dial every 0.3 s, and a replica accepts no file once the end is committed. A short launch, also a first
one, was over before that.

## Fix

Before it commits the end, the master's agent waits until each voter reports the digest of the table, or of a script's first call.
It does not wait for a voter that it has heard and lost.

## Cost

A launch that is shorter than a second takes a few tenths of a second longer. With a voter that never answers, the end takes 2 s
longer.
