# Full output disk makes own file an input

Class: other. Found by: a tester (core).
Test: `tests/cases/bugs/files/full_output_disk_makes_own_file_an_input.sh`.

## Symptom

A member creates a cache while the output disk is full, and the run later takes it for a foreign change.

## Cause

The journal and the marks ignored their failed writes.

## Fix

The marks are allocated in advance, and the journal repeats a failed append at the end of each attempt.

## Cost

None.
