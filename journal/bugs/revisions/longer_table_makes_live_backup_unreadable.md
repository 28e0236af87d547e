# Longer table makes live backup unreadable

Class: lost data. Found by: a trial (backups and rebuilds).
Test: `tests/cases/bugs/revisions/longer_table_makes_live_backup_unreadable.sh`.

## Symptom

A running job with replicas is backed up. The user appends a wrong row to it, and the job ends. The user restores ./out
from the backup, and appends two correct rows. The launch's table is longer than the replicas', so the master takes
their log, and is then refused for the wrong row. From then on ./out exports nothing.

Expected: "A refused resume changes nothing" (CHANGELOG.md), so ./out still exports its 2 results.

Observed: status 2, and the export then fails.

## Cause

`LogLineage::ConflictsWith` assumes that a longer table includes the replicas' rows, so their log is adopted before the
rows are compared.

## Fix

The lineage has the job's attributes, and no longer their checksum. The master adopts appended rows only if its own table has
the same definition and begins with them, which is also what an export needs. Otherwise it is refused before the log changes.
`tests/cases/bugs/revisions/longer_table_adopts_appended_rows.sh` has the accepted case.

## Cost

A holder's summary grows by the attributes. A launch that both lacks appended rows in its log and changes the command needs
`--adopt`, as it did with an equally long table.
