# Reissue repeats append after host loss

Class: wrong answer. Found by: work on the code.
Test: `tests/cases/bugs/mpi/reissue_repeats_append_after_host_loss.sh`.

## Symptom

A task appends a line, and its host is lost before it answers. The file has the line twice, with status 0.

## Cause

The record of a worker's writes is in its tracer's memory.

## Fix

Open. Rank 0 would have to log each append before it happens, which costs a round trip (journal/mpi-file-history.md).

## Cost

None.
