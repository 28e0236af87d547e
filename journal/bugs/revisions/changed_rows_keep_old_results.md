# Changed rows keep old results

Class: wrong answer. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/changed_rows_keep_old_results.sh`.

## Symptom

A table run with replicas loses its output directory. The user has corrected one row, and continues with `run --adopt
--accept-changes`. That is refused once, and the user repeats the command.

Expected: every exported row has the result of its own parameters, or every run is refused.

Observed: the second run has status 0 and `verify` says OK, but the corrected row has the result of its old value.

## Cause

InstallTableJob in table/member/table_resume.cc overwrites table.bin without a comparison if it cannot read the local
log. FindChangedRows then compares the table with that table.bin, which is not the table of the log's row checksum. It
finds no changed row, and replaced_row_checksum tells the master that they were retried.

## Fix

The launcher keeps the table that the log describes in table.previous/, and only proposes a TableUpdate. The master
checks it against the recovered log, commits it, and then removes the old table and its stored inputs. Changed rows are
computed only from a table with the log's row checksum.

## Cost

Without any copy of the old table, the run is refused until the original command has stored it again.
