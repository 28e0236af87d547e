# Reissue counted loop uses old parameters

Class: wrong answer. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_counted_loop_uses_old_parameters.sh`.

## Symptom

In each of 4 generations, a worker answers 10 tasks with that generation's parameters. It posts the MPI_Irecv of the
next parameters early, and waits for it after the tenth task. Each answer depends only on its task and the latest
persistent message, as docs/mpi-reissue.md requires. The worker is killed once, in task 8 of generation 1.

Expected: 40 correct answers, or a nonzero exit status.

Observed: exit status 0, and 18 of the 40 answers are computed with the parameters of the previous generation.

## Cause

The restarted loop lacks 6 tasks, so it needs 6 fillers before generation 2. Replay::HandleStall
(src/mpi/reissue/replay.cc) delivers none if every prerequisite has matched a posted receive (are_matched), and releases
the withheld tasks instead. With MPI_Ibcast, the background thread consumes the prerequisite, with the same result.

## Fix

A task overtakes an earlier message only after a filler for each omitted task, also those omitted before other messages;
if no filler fits, the job ends. MPI_Waitall reports the receives that are complete before it waits, so it needs no
guess. The last message of a non-blocking collective call counts as consumed when the program completes the request,
which corrects the form with MPI_Ibcast (USES_BROADCAST=1).

## Cost

A worker that counts nothing, but waits for a task while an earlier message is unread, runs more fillers.
