# Chmod of member input blocks append

Class: other. Found by: a trial (fixes of member files).
Test: `tests/cases/bugs/revisions/chmod_of_member_input_blocks_append.sh`.

## Symptom

While a job runs, the user makes its --input files of 170 kB writable for the group, and then appends rows. A hard link,
as from `cp -al`, has the same effect. CONTROL=1 omits the chmod.

Expected: the rows are added, since no file has other contents.

Observed: status 2, "the row of unit 0 names a file that has changed. Restore it, or end the job". Nothing can restore a
change time.

## Cause

StampFiles uses the change time of a file above 64 KiB, and IsExtendedTableJob compares only the stamps.

## Fix

The stamp of an `--input` has the contents of all its files.

## Cost

Each start reads every `--input` file once.
