# Reissue poll after last task repeats all tasks

Class: other. Found by: a trial (MPI and text outputs).
Test: `tests/cases/bugs/mpi/reissue_poll_after_last_task_repeats_all_tasks.sh`.

## Symptom

A restarted worker probes for any message for over 1 s after its stop message, and then repeats all its tasks.

## Cause

As in reissue_poll_after_last_task_ends_job.md.

## Fix

A poll is no wait for an omitted task if the latest point-to-point input is no task, and no gap follows that input.

## Cost

A loop without a stop tag that is followed by such probes still causes a complete replay.
