# Reissue counted loop that polls hangs

Class: hang. Found by: reproduction of a known bug.
Test: `tests/cases/bugs/mpi/reissue_counted_loop_that_polls_hangs.sh`.

## Symptom

A stateless worker whose counted loop polls waits for ever for the tasks that its replay omits.

## Cause

Rank 0 ended the job only if both ranks blocked, in receives that named each other.

## Fix

Polls that fail for 10 times `reissue_timeout` count as a wait. A wildcard receive of rank 0 counts if no other worker can send.

## Cost

A restarted stateless worker that polls that long between two parts of an answer is refused, unless `result_messages` is set.
