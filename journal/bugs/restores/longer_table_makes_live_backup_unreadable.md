# Longer table makes live backup unreadable

Class: lost data. Found by: tester, backups and rebuilds.
Test: `tests/cases/bugs/restores/longer_table_makes_live_backup_unreadable.sh`.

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

Open. The lineage would need the checksum of the launch's first rows. No fix has been tried.

## Cost

Unknown.
