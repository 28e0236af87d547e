# Reissue polling worker with late parameters hangs

Class: crash or hang. Found by: a trial (clients).
Test: `tests/cases/bugs/mpi/reissue_polling_worker_with_late_parameters_hangs.sh`.

## Symptom

In each of 3 generations, rank 0 sends the parameters, 3 tasks, and the task 0 that ends it. A worker receives the
parameters after the generation's first task, and waits for each message with MPI_Iprobe and a sleep. It is killed once,
in task 8.

Expected: exit status 0 and the total 1845.

Observed: Generations end with a sentinel task; the worker polls (MPI_Iprobe or MPI_Test), and takes the parameters (a
message or an MPI_Ibcast) after the generation's first task. After one kill the job hangs for ever; with blocking
receives it is correct.

## Cause

src/mpi/reissue/worker_log.cc MakeReplay now makes the late parameters a prerequisite (f3789f78); for a kPoll stall,
replay.cc OvertakePrerequisites and DropPrerequisites both return false, and DeliverFiller refuses after the unanswered
sentinel.

## Fix

A process that has answered its tasks without polling for the next one is blocked when it polls after an unanswered
message. It then gets the next task, as in a blocking receive.

## Cost

None.
