# Retry of lost fields ignores abandoned site

Class: other promise. Found by: an independent tester.
Test: `tests/cases/bugs/stores/retry_of_lost_fields_ignores_abandoned_site.sh`.

## Symptom

After `drain --abandon` of a stopped job, `retry --lost-fields` repeats its advice to abandon the site.

## Cause

It read the log's steering state without the queued commands.

## Fix

It reads the requested state.

## Cost

None.
