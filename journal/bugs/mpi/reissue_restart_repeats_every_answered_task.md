# Reissue restart repeats every answered task

Class: other. Found by: a trial (MPI).
Test: `tests/cases/bugs/mpi/reissue_restart_repeats_every_answered_task.sh`.

## Symptom

Each task names its generation, and a worker receives the new parameters when it takes a task of a new generation. Its
loop ends at a stop message, and counts nothing. It is killed once, in task 190 of the 200 of generation 1.

Expected: about 402 executions for the 400 tasks.

Observed: 590 executions. The worker executes one answered task again for every task that it had answered before its
death, while rank 0 waits. The delay so grows with the time before the crash.

## Cause

Replay::ReleaseStep (src/mpi/reissue/replay.cc) makes each new input that is no task a prerequisite, and withholds the
next task. HandleStall then takes the wait for that task as a sign of a counted loop, and DeliverFiller runs until
omitted_input_count_ is 0.

## Fix

With `stateless_workers = true`, a replay omits the answered tasks, and no complete replay follows. Without it, the cost is
unavoidable ([the rule](../../mpi-logged-replay.md)).

Before that: Open. The replay cannot tell this loop from one that counts its tasks and has not yet asked for the parameters. To
release the task early gives that one wrong answers (reissue_counted_loop_uses_old_parameters), so the work is repeated.

## Cost

Unknown.
