# Reissue stop acknowledgement repeats all tasks

Class: other. Found by: tester, MPI replays.
Test: `tests/cases/bugs/replays/reissue_stop_acknowledgement_repeats_all_tasks.sh`.

## Symptom

Workers acknowledge a stop value with one constant. A restarted worker repeats all its tasks.

## Cause

The constant may be a report (../mpi/reissue_report_before_barrier_is_used.md).

## Fix

Open. Delivering the answer unverified was the earlier rule, and let rank 0
print a wrong total, which is worse. To avoid it: set `stop_tags`, or send an empty acknowledgement.

Trusting an answer that equals the intact workers' was tried too, and lost a count
(../scripts/reissue_count_of_rare_events_is_lost.md).

## Cost

None.
