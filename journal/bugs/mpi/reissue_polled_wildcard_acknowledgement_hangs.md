# Reissue polled wildcard acknowledgement hangs

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_polled_wildcard_acknowledgement_hangs.sh`.

## Symptom

A worker polls with MPI_ANY_TAG for the acknowledgement of each result, and the task -1 and a barrier end each
generation. The worker is killed once.

Expected: exit status 0 and correct results.

Observed: The acknowledgement is polled with MPI_ANY_TAG; a sentinel and a barrier end each generation; one kill hangs
the job. preflight suggests another table (task_tags = [1, 4]) (minor).

## Cause

Replay::RecordLookup takes MPI_ANY_TAG for a lookup of a task; other form of reissue_probed_acknowledgement_hangs.

## Fix

That of mpi/reissue_wildcard_reply_is_taken_for_task.

## Cost

As there.
