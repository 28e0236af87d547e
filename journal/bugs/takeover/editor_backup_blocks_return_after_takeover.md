# Editor backup blocks return after takeover

Class: other. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/takeover/editor_backup_blocks_return_after_takeover.sh`.

## Symptom

The table lies in the staged model directory. The user appends a row to the running job, and the editor leaves
table.csv~ there. The master's host is lost, and a replica's host takes over. On the returned host, the same command is
refused as "another program": the live append left the backup out of the job's definition, and this one includes it.

Expected: repeating the command reattaches, and copies the results with exit status 0 (docs/takeover.md).

Observed: status 2. The same command works once the job has ended.

## Cause

`JoinLiveTableRun` ignores added files only if the live plan is on this host.

## Fix

A command that joins a job on another host ignores added files, as one that reattaches does.

## Cost

None.
