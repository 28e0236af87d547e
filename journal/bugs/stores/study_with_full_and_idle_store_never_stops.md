# Study with full and idle store never stops

Class: hang. Found by: an independent tester.
Test: `tests/cases/bugs/stores/study_with_full_and_idle_store_never_stops.sh`.

## Symptom

One store refuses a study's rows, the other site starts none, and the run stays stalled for ever.

## Cause

The stop needed a refusal from every site.

## Fix

An idle site counts as full if it has no room for the smallest refused field.

## Cost

None.
