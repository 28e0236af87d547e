# Polled input hangs new master

Class: crash or hang. Found by: work on the code (sites).
Test: `tests/cases/bugs/takeover/polled_input_hangs_new_master.sh`.

## Symptom

After a takeover, the new master needs more standard input than was stored, and waits for it in `poll`. The job stays
running, instead of ending with status 2.

## Cause

`IsWaitingForPipe` knew only `read`.

## Fix

It also knows a `poll` of that descriptor alone, without a timeout.

## Cost

None.
