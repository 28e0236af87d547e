# Drain of batch site discards units of program with handler

Class: other. Found by: independent test of the operator's commands.
Test: `tests/cases/bugs/outages/drain_of_batch_site_discards_units_of_program_with_handler.sh`.

## Symptom

A drain of a batch site discards the running units of a program that handles SIGTERM.

## Cause

A release sends SIGTERM to the workers, and a drain released the allocation at once.

## Fix

A drain releases an allocation once it has no running unit.

## Cost

None.
