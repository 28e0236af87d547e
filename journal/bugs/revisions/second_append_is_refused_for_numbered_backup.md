# Second append is refused for numbered backup

Class: other. Found by: a trial (operator tools).
Test: `tests/cases/bugs/revisions/second_append_is_refused_for_numbered_backup.sh`.

## Symptom

Each edit of a staged table leaves a backup under a new name. The second `--append` to the running job is refused for the first backup.

## Cause

Only a file with the contents of the running job's current table counted as a backup.

## Fix

A new file that is a proper prefix of the table, with more than its first line, counts too.

## Cost

Such an append reads the table once more.
