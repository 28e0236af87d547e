# Reissue append does not advance offset

Class: wrong answer. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_append_does_not_advance_offset.sh`.

## Symptom

Without any death, `ftell` after an append stays at the offset of the open.

## Cause

The tracer performed each append through a descriptor of its own.

## Fix

The kernel performs an append unless the tracer has lines to drop. After a death in the call, the file tells whether it has happened.

## Cost

None.
