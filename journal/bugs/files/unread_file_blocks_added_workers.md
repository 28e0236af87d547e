# Unread file blocks added workers

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/files/unread_file_blocks_added_workers.sh`.

## Symptom

While a table job runs model/run.sh, the user saves a note in ./model, which no member reads. The user then repeats the
command with more workers.

Expected: the workers are added.

Observed: After a file that no member reads is added to a staged directory, a running job refuses added workers with the
misleading 'is in use by another run' (and --append, also after an edit of an unread shared input). README lists only
the table itself.

## Cause

table_rank.cc FormatTableRankArgument covers every staged file, so IsExtension (run.cc) is false.

## Fix

A command without new rows leaves out the staged files that the running job lacks, and warns of them. An edited file
still refuses it, since members may read that.

## Cost

None.
