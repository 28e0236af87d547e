# Reissue repeats append before rewrite

Class: wrong answer. Found by: independent test of the fix for replayed files.
Test: `tests/cases/bugs/mpi/reissue_repeats_append_before_rewrite.sh`.

## Symptom

A task appends to a large file and then sorts it. After a death the record is there twice.

## Cause

The replay read the file as the dead process had left it, and its result then counted as the contents at the last event.

## Fix

The job ends if a replay reads a large file from before the job that the rank has replaced since.

## Cost

None.
