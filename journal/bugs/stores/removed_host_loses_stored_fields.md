# Removed host loses stored fields

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/removed_host_loses_stored_fields.sh`.

## Symptom

After the first host of an ssh site is removed, `export` calls its intact fields missing, and advises discarding them.

## Cause

Readers asked only the gateway hosts of the latest launch.

## Fix

The job and the log keep the location of every store of every launch, and readers ask them all
([design](../../store-ownership.md)).

## Cost

A reader asks more hosts for a field that is missing.
