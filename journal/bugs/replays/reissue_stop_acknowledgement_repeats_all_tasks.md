# Reissue stop acknowledgement repeats all tasks

Class: other. Found by: tester, MPI replays.
Test: `tests/cases/bugs/replays/reissue_stop_acknowledgement_repeats_all_tasks.sh`.

## Symptom

Workers acknowledge a stop value with one constant. If the restarted worker is the first, it repeats all its tasks.

## Cause

No intact worker's answer is known yet, so the constant may be a report (../mpi/reissue_report_before_barrier_is_used.md).

## Fix

Open. Rank 0 stops no other worker before it has this answer. Delivering it unverified was the earlier rule, and let rank 0
print a wrong total, which is worse. To avoid it: set `stop_tags`, or send an empty acknowledgement.

The control showed a race: an intact worker's answer counted only after its MPI_Finalize. It now counts as soon as that worker
has answered the same message.

## Cost

None.
