# Inserted column repeats every member

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/studies/inserted_column_repeats_every_member.sh`.

## Symptom

An unused column at the left of the table repeated every stage that uses a later one.

## Cause

A stage's checksum had the index of each used column.

## Fix

It has their names. A stage that receives the same as in the logged study inherits its checksum (../../row-identity.md).

## Cost

None known.
