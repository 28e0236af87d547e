# Changed row with --input discards unchanged neighbors

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/revisions/changed_row_with_input_discards_unchanged_neighbors.sh`.

## Symptom

Two edited rows of a table run with `--input` replaced 31 saved results.

## Cause

The audit discarded every unit of each input hash that differed, and a hash covers a lease.

## Fix

The launch compares each row's cells and the stamps of its files with the verified table, and the master forgets the hashes.

## Cost

A table whose stamps have modification times, from an old release, still discards whole leases.
