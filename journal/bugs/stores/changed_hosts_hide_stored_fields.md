# Changed hosts hide stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/changed_hosts_hide_stored_fields.sh`.

## Symptom

A gateway host with its own disk is removed from `hosts`. The resume has status 0, and every field is then "missing or damaged".

## Cause

Readers derived the stores from the latest configuration.

## Fix

The job and the log keep the location of every store of every launch, and readers ask them all
([design](../../store-ownership.md)).

## Cost

A reader asks more hosts for a field that is missing.
