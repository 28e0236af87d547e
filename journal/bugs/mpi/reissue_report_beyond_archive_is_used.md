# Reissue report beyond archive is used

Class: wrong answer. Found by: work on the code (MPI).
Test: `tests/cases/bugs/mpi/reissue_report_beyond_archive_is_used.sh`.

## Symptom

As in reissue_report_before_barrier_is_used, in a job with more than 64 MiB of tasks: rank 0 prints an incomplete sum, and the job
then ends with status 1. The same holds if the answers are not reproducible, or the report is a synchronous send.

## Cause

No complete replay is possible, and until the barrier the messages equal those of a correct program that goes on with tasks.

## Fix

A replay now gives each call its logged outcome, without a size limit, and omits no task unless that is declared
([the rule](../../mpi-logged-replay.md)).

Before that: Open. Two fixes were tried, and undone:

- A refusal at the barrier. It ended a correct job that release 0.3.0 survives: two workers with 168 MB of tasks, which
  acknowledge the stop value with 0 and then enter a barrier.
- A complete replay at each death, while the archive is still complete. It gave 55 here, but cannot help after a later death,
  and overwrote the files of a calibration (../mpi/reissue_drops_setup_of_later_tasks.md).

An archive without a limit would fill the disk in jobs without any fault.

To avoid it: give the stop message a tag of its own, or discard the output of a failed job.

## Cost

None.
