# Failed launch blocks export

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/failed_launch_blocks_export.sh`.

## Symptom

A table run with replicas has finished. The user edits a row and gives --accept-changes, but that launch ends with
status 2 before any master has started, because ssh rejects the key. The user then exports the saved results.

Expected: the export has the 6 saved results with their own rows, or without the changed one.

Observed: status 2, "the output directory holds a different run: table.bin differs from the log ...; use another
--output". The saved results cannot be read until a launch succeeds, or the old table is restored and run.

## Cause

InstallTableJob in table/member/table_resume.cc replaces table.bin, the only copy of the rows, before a master has
logged the revision. RunResults in export/run_results.cc refuses a table.bin that differs from the log.

## Fix

The launcher keeps the table that the log describes in table.previous/, and only proposes a TableUpdate. The master
checks it against the recovered log, commits it, and then removes the old table and its stored inputs. Until then,
readers use the old table.

## Cost

None measured.
