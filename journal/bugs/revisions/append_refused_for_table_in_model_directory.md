# Append refused for table in model directory

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/append_refused_for_table_in_model_directory.sh`.

## Symptom

The table lies in the model's directory, beside the script. No member reads it. While the job runs, the user adds rows
and repeats the command with --append. `--shared-input .:.` in the table's directory has the same effect, and so has any
other unread file that is added to or edited in a staged directory; that also prevents reattaching.

Expected: status 0, and the new rows are saved, as when the job is stopped.

Observed: status 2, "has another command, other options or other versions of its files; restore them". Restoring the
file removes the rows, so no live append is possible; the user must cancel the job and lose its allocations.

## Cause

IsExtendedTableJob in table/member/table_resume.cc and FormatTableRankArgument in table_rank.cc compare every staged
file and shared input, with the table among them. CompareJobAttributes exempts it, but only on a resume.

## Fix

An append may change the staged table, unless the log shows that a member has read it. The master refuses a later result
that has read the earlier version (`revisions/append_to_table_that_members_read.sh`).

Other changed files still refuse a live append, since the new rows may need them. So does a table that is a large shared
input.

## Cost

None.
