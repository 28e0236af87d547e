# Reissue report before barrier is used

Class: other. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_report_before_barrier_is_used.sh`.

## Symptom

A restarted worker answers a stop value, which has the task's tag, with its sum, and enters a barrier. Rank 0 prints the
incomplete sum, and the job ends with status 1 only afterwards (K33). The same holds if rank 0 stops this worker before
any other.

## Cause

Up to that point, the messages equal those of a correct program: one that goes on with tasks after the barrier, or whose
workers all acknowledge the stop value alike.

## Fix

Holding the answer any longer deadlocks those programs, and refusing it ends them. Repeating the work suits all of them.
Rank 0 archives every task (`StepArchive`). When a process that lacks tasks goes from an answer to a collective call or
MPI_Finalize, rank 0 discards that answer, and a new process repeats every task. Only empty answers
are exempt. Each repeated result must have its recorded checksum, because rank 0 may
have used a wrong one. reissue_report_beyond_archive_is_used has the remaining form.

Two cases of `test_misuse_ends_the_job_and_names_the_call` required a refusal of such a report. The same programs must now give
the right total (`test_final_report_covers_the_tasks_of_a_killed_process`), and their forms with MPI_Ssend the refusal.

## Cost

Up to 64 MiB of unlinked files in the output directory, with one sync for each 512 KiB, also without faults. Without
`stop_tags`, such a worker repeats all its tasks even if its answer was an ordinary one.
