# Reissue stop acknowledgement repeats all tasks

Class: other. Found by: a trial (MPI replays).
Test: `tests/cases/bugs/mpi/reissue_stop_acknowledgement_repeats_all_tasks.sh`.

## Symptom

Workers acknowledge a stop value with one constant. A restarted worker repeats all its tasks.

## Cause

The constant may be a report (../mpi/reissue_report_before_barrier_is_used.md).

## Fix

With `stateless_workers = true`, a replay omits the answered tasks, and no complete replay follows. Without it, the cost is
unavoidable ([the rule](../../mpi-logged-replay.md)).

Before that: Open. Delivering the answer unverified was the earlier rule, and let rank 0
print a wrong total, which is worse. To avoid it: set `stop_tags`, or send an empty acknowledgement.

Trusting an answer that equals the intact workers' was tried too, and lost a count
(../mpi/reissue_count_of_rare_events_is_lost.md).

## Cost

The removal of that trust made this bug more frequent. The script's earlier control, which killed the worker that
acknowledges second, now fails too: 42 tasks are repeated instead of 2. It was therefore replaced by one that sets
`stop_tags`. Several such replays can run in series (../mpi/reissue_acknowledgements_repeat_tasks_in_series.md).
