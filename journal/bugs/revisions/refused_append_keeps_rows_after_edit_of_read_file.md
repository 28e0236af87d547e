# Refused append keeps rows after edit of read file

Class: other. Found by: a trial (site checks).
Test: `tests/cases/bugs/revisions/refused_append_keeps_rows_after_edit_of_read_file.sh`.

## Symptom

Members at another site than the master's read the staged table. An append to the finished job is refused, but the job
keeps the rows, so the restored table is refused too.

## Cause

Another site may have its own data, so the master learns of the change only from the result of an appended row.

## Fix

The launcher refuses the append before any change if the log shows that another site has read the previous table, as it does for
a running job. Whether that site has the new table or its own old one, its members would not compute the new rows from the same
input as the saved ones.

## Cost

Such an append needs `--accept-changes`, also if that site keeps its old copy of the table.
