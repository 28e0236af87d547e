# Refused append keeps rows after edit of read file

Class: other. Found by: tester, site checks.
Test: `tests/cases/bugs/agreement/refused_append_keeps_rows_after_edit_of_read_file.sh`.

## Symptom

Members at another site than the master's read the staged table. An append to the finished job is refused, but the job
keeps the rows, so the restored table is refused too.

## Cause

Another site may have its own data, so the master learns of the change only from the result of an appended row.

## Fix

Open; not attempted. The rows must be logged before they run.

To avoid it: run the longer table with `--accept-changes`.

## Cost

None.
