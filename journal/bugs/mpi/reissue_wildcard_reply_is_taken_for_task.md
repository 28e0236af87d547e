# Reissue wildcard reply is taken for task

Class: wrong answer. Found by: work on the code (MPI).
Test: `tests/test_mpi_reissue_protocols.py`, and `PossibleReplyFollowsTheResultThatPrecededIt` in `src/mpi/reissue/replay_test.cc`.

## Symptom

A worker receives its tasks, and the acknowledgement of each result, with MPI_ANY_TAG. After a restart it takes an
acknowledgement for a task. Of 199 random protocols, 8 gave rank 0 a wrong answer, 5 were refused and 1 hung.

## Cause

The replay omitted a task but kept its acknowledgement, unless the worker had been seen to wait for that specific tag.

## Fix

That detection is deleted. A gap that a point-to-point message follows ends before its last task. The exception is
one message between several tasks and a collective operation, which ends a generation: the re-issue histories require
that such a program repeats no earlier task.

## Cost

A restart repeats one task for each such message in the log, such as the parameters of each generation. `persistent_tags`
bounds their number. A repeated answer with another number of messages is refused.
