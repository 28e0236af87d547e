# Appended members at other site read old table

Class: wrong answer. Found by: a trial (audit of fixes).
Test: `tests/cases/bugs/revisions/appended_members_at_other_site_read_old_table.sh`.

## Symptom

Members read their row from a staged copy of the table. Rows are appended to the running job, and their members at
another site than the master's read the old table. The status is 0.

## Cause

`MakeStagedDigestFinder` took the table for that site's own data file.

## Fix

For an append to a running job, it compares the table at every site. The append is refused, as at the master's site.

## Cost

None.
