# Unreadable store repeats members without end

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/stores/unreadable_store_repeats_members_without_end.sh`.

## Symptom

A store that accepts writes and fails every read makes a study repeat its members there without end.

## Cause

Nothing connected a failed read with later writes.

## Fix

After a failed read, the gateway writes each blob itself, and reads it back, until one passes. A failure is a host fault, so the
members move.

## Cost

One upload after each read error.
