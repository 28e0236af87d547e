# Editor backup refuses live append

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/editor_backup_refuses_live_append.sh`.

## Symptom

The table is in a staged directory, and an editor leaves `table.csv~` there. `--append` to the running job is refused,
without the file's name.

## Cause

Every new or changed staged file other than the table refused the append, because the new rows may need it and a running
job keeps its files.

## Fix

A file with the contents of the running job's table is a backup of it. A new one is left out. One that replaces an
earlier backup is treated like the staged table: the append or the result is refused if a member reads it.

Any other new or changed file still refuses the append, and the message names it. Ignoring it would run a new row
without its input, such as `rain3.txt` for `rain{x}.txt`.

## Cost

None.
