# Reissue count beyond archive is lost

Class: wrong answer. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_count_beyond_archive_is_lost.sh`.

## Symptom

As in reissue_count_of_rare_events_is_lost.md, in a job that has no complete replay: over 64 MiB of tasks, or answers that
vary.

## Cause

FindUnverifiedAnswer accepts a last answer that all workers send alike, one of them never restarted.

## Fix

A replay now gives each call its logged outcome, without a size limit, and omits no task unless that is declared
([the rule](../../mpi-logged-replay.md)).

Before that: Open. A program whose workers acknowledge the stop value with the constant 0 sends the same messages, and release 0.3.0
documents that it survives a restart. Only the omitted tasks could tell the two apart, and they are discarded. To avoid it:
let rank 0 count.

A refusal of every such answer was tried, and ended that program (../mpi/reissue_report_beyond_archive_is_used.md).

## Cost

None.
