# Reissue updates record in place twice

Class: wrong answer. Found by: reproduction of a known bug.
Test: `tests/cases/bugs/mpi/reissue_updates_record_in_place_twice.sh`.

## Symptom

A task adds to a record in place, and its worker dies before it answers. The sum has it twice.

## Cause

Nothing recorded what the dead process had written.

## Fix

An own file is put back. For any other, the job ends before a write that differs from the dead process's at the same offset.

## Cost

Every worker is traced from its start (journal/mpi-file-history.md).
