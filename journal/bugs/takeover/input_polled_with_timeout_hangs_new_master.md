# Input polled with timeout hangs new master

Class: crash or hang. Found by: work on the code (sites).
Test: `tests/cases/bugs/takeover/input_polled_with_timeout_hangs_new_master.sh`.

## Symptom

After a takeover, the new master needs more standard input than was stored, and polls for it in a loop with a timeout.
The job stays running; only the log says why.

## Cause

Only a wait that nothing else can end counts as a need for input.

## Fix

A sentinel byte follows the stored input, and a master that reads it is refused before it logs anything. A master that only polls for
an optional command is now refused too, since it makes the same calls.

## Cost

None.
