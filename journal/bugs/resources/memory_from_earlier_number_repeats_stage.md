# Memory from an earlier number repeats the stage

Class: lost data. Found by: a tester of release 0.5.0.
Test: `tests/cases/bugs/resources/memory_from_earlier_number_repeats_stage.sh`.

## Symptom

Replacing a constant `memory` by a field repeated every saved member of the stage.

## Cause

The hash of a row covered every referenced field, also one that only a resource names.

## Fix

It covers only the fields that the member receives. A member that has an outcome does not wait for the fields of its resources.

## Cost

None known.
