# Reissue first task uses old parameters

Class: wrong answer. Found by: a trial (clients and connectors).
Test: `tests/cases/bugs/mpi/reissue_first_task_uses_old_parameters.sh`.

## Symptom

In each of 3 generations, rank 0 sends the parameters and then 5 tasks. A worker counts its tasks. It posts the
MPI_Irecv of the parameters at the start of a generation, and waits for it once it has a task. It is killed once, in the
first task of generation 2. All settings but the tags are defaults. CONTROL=1 kills no worker.

Expected: 15 correct answers, or a nonzero exit status.

Observed: exit status 0, and an answer that was computed with the parameters of generation 1.

## Cause

The log has the task before the parameters, in the order of consumption, and so right after the gap. Replay releases it
without the gap's fillers, while the new worker's loop is still in generation 1.

## Fix

After omitted tasks, the replay puts a message before every task that rank 0 sent later, whatever the order of
consumption was. After an unanswered message, such as a stop value, one task may overtake it.

## Cost

A loop that counts nothing but takes its parameters after a task may run fillers in vain.
