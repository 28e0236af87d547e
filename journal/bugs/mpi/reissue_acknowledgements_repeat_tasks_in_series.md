# Reissue acknowledgements repeat tasks in series

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/reissue_acknowledgements_repeat_tasks_in_series.sh`.

## Symptom

Five restarted workers acknowledge a stop value. Rank 0 stops them in turn, so they repeat all their tasks one after
another: 3 s of tasks, and 15 s to stop.

## Cause

A cost of ../mpi/reissue_count_of_rare_events_is_lost.md. An acknowledgement may be a report, and that is known only when
the worker leaves its loop.

## Fix

With `stateless_workers = true`, a replay omits the answered tasks, and no complete replay follows. Without it, the cost is
unavoidable ([the rule](../../mpi-logged-replay.md)).

Before that: Open. Trusting an answer that equals an intact worker's gave a wrong total, which is worse. Preflight cannot propose
`stop_tags`: that asserts that the last answer is no report, and a count of rare events looks like a constant in a trial. To
avoid it: set `stop_tags`, or send an empty acknowledgement.

## Cost

None.
