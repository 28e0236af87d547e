# Reissue count after generations is lost

Class: wrong answer. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/reissue_count_after_generations_is_lost.sh`.

## Symptom

Each generation ends with an acknowledged task value, and the last acknowledgement is a count. After one death, rank 0 prints
0 instead of 2, with status 0.

## Cause

The restarted worker is generations behind, so it asks for another task after that answer, which releases the answer. It
leaves its loop only after fillers. The answer was then trusted because it equalled the intact worker's.

## Fix

At `MPI_Finalize`, a complete replay verifies such an answer too. If only that answer differs, the job ends with an error.

## Cost

Rank 0 still prints the wrong count before the error. The worker repeats all its tasks, even if its answer was a constant.
If the complete replay is impossible or differs earlier, equality is still trusted
(../mpi/reissue_count_beyond_archive_is_lost.md).
