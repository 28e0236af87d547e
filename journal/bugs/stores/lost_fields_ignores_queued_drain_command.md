# Lost fields ignores queued drain command

Class: lost data. Found by: an independent tester.
Test: `tests/cases/bugs/stores/lost_fields_ignores_queued_drain_command.sh`.

## Symptom

After `drain --undo` of a stopped job, `retry --lost-fields` discards intact results.

## Cause

It read the log's steering state without the queued commands.

## Fix

It reads the requested state.

## Cost

None.
