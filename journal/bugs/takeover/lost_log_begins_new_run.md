# Lost log begins new run

Class: lost data. Found by: a trial (operator tools).
Test: `tests/cases/bugs/takeover/lost_log_begins_new_run.sh`.

## Symptom

Rows are appended to a running table job with replicas, which then finishes. The directory out/log is lost, and the user
repeats the last command.

Expected: the 70 saved results come back from the two intact replicas, or the run is refused.

Observed: status 0 without a message. A new run begins and computes every unit again, and run_id.json no longer names
the old one. If only the segment file is lost, each `run` has status 2, "belongs to another run".

## Cause

RunSelector::SelectRunId in launcher/ownership/run_selection.cc keeps the run of run_id.json only if its command digest
is equal. For a table run that digest covers the rows, --timeout, the times of --input files and the inode of the
working directory (FormatTableRankArgument), and a live --append does not update it.

## Fix

The run id of a directory is kept whatever the command, unless the run is new and has no log yet. The master compares
the command with the log.

## Cost

Removing `log` no longer begins a new run; removing the directory does.
